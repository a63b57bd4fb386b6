package dev.trivet.sql.binder;

import dev.trivet.catalog.Schema;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.View;
import dev.trivet.sql.Identifiers;
import dev.trivet.sql.ast.QualifiedName;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.ast.SqlExpression.Literal;
import dev.trivet.sql.ast.SqlExpression.LiteralKind;
import dev.trivet.sql.parser.SqlParser;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Treats the name in {@code 'name'::regclass} like one in a FROM clause, so that a view keeps its
 * relation.
 */
record RegclassLiterals(BindContext context) {
  /** Returns the operand of {@code cast}, in a view independent of the reader's search path. */
  SqlExpression resolveOperand(SqlExpression.TypeCast cast) {
    if (!cast.type().name().equals("regclass")
        || cast.type().array()
        || !(cast.operand() instanceof Literal(LiteralKind kind, String text, int position))
        || kind != LiteralKind.STRING
        || text.matches("\\d+")) {
      return cast.operand();
    }
    QualifiedName parsed = NameResolver.truncateName(SqlParser.parseQualifiedName(text));
    QualifiedName name = new QualifiedName(parsed.schema(), parsed.name(), position);
    View reader = context.findCurrentView().orElse(null);
    if (reader != null) {
      return resolveInView(name, reader)
          .map(resolved -> new Literal(kind, resolved, position))
          .orElseGet(() -> new Literal(LiteralKind.NULL, "null", position));
    }
    recordName(name);
    return cast.operand();
  }

  private void recordName(QualifiedName name) {
    NameResolver resolver = context.getResolver();
    StoredRelation relation = resolver.findRelation(name).orElse(null);
    if (relation != null) {
      String schemaName = context.getSnapshot().getState().getSchema(relation).getLocalName();
      addBinding(name, schemaName, relation, null);
    } else {
      resolver.findSystemSchema(name).ifPresent(schema -> addBinding(name, schema, null, null));
    }
  }

  /**
   * Returns the OID of a dependency of {@code reader}, or any other {@code name} with a schema.
   * Returns nothing where the view's release gave NULL.
   */
  private Optional<String> resolveInView(QualifiedName name, View reader) {
    ViewNames names = ViewNames.of(context, reader);
    String systemSchema = names.findSystemSchema(name).orElse(null);
    if (systemSchema != null) {
      return Optional.of(Identifiers.quoteName(systemSchema, name.name()));
    }
    StoredRelation relation = names.findDependency(name).orElse(null);
    if (relation != null) {
      addBinding(name, reader.getOriginalSchemaName(relation.id()), relation, reader);
      return Optional.of(formatOid(relation));
    }
    if (reader.systemVersion() <= View.LAST_FORMAT_WITHOUT_IDS) {
      // Those formats record no dependency for a literal, so its relation may have been dropped.
      return names.findInitialSchemaRelation(name).map(this::formatOid);
    }
    return Optional.of(
        Identifiers.quoteName(
            name.schema() == null ? Schema.PUBLIC_NAME : name.schema(), name.name()));
  }

  private String formatOid(StoredRelation relation) {
    return context.getSession().getVirtualTables().findOid(relation.id()).orElseThrow().toString();
  }

  private void addBinding(
      QualifiedName name,
      String schemaName,
      @Nullable StoredRelation relation,
      @Nullable View reader) {
    context.getNameBindings().add(new NameBinding(name, schemaName, relation, reader, Set.of()));
  }
}
