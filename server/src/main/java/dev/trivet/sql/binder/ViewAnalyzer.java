package dev.trivet.sql.binder;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.View;
import dev.trivet.columnar.TrivetException;
import dev.trivet.plan.Column;
import dev.trivet.sql.parser.TableReferences;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds how changes of the relations that {@code view} reads affect its text. */
public record ViewAnalyzer(CatalogSnapshot snapshot, SessionContext session, View view) {
  /** Returns the view's text with the current names of the relations that it reads. */
  public String formatDefinition() {
    List<String> formerNames = view.dependencies().stream().filter(this::isFormerName).toList();
    if (formerNames.isEmpty()) {
      return view.sql();
    }
    View source = view;
    for (String name : formerNames) {
      source = unqualifyColumns(source, name);
    }
    BindContext context = createContext();
    Relation _ = new RelationBinder(context).bindView(source);
    Set<Long> renamedIds =
        formerNames.stream()
            .flatMap(name -> view.findDependencyId(name).stream())
            .collect(Collectors.toSet());
    Map<Integer, String> newNames = new HashMap<>();
    for (RelationUse use : context.getRelationUses()) {
      if (source.equals(use.reader()) && renamedIds.contains(use.relation().id())) {
        newNames.put(use.position(), use.relation().name());
      }
    }
    return TableReferences.renameTables(source.sql(), newNames);
  }

  private boolean isFormerName(String writtenName) {
    return view.findDependencyId(writtenName)
        .flatMap(snapshot.getState()::findRelation)
        .filter(relation -> !relation.name().equals(writtenName))
        .isPresent();
  }

  /**
   * The old name becomes an alias, which a column name with a schema does not match. The schema
   * stays if the name would refer to another alias without it.
   */
  private View unqualifyColumns(View source, String formerName) {
    View unqualified =
        source.withText(TableReferences.removeColumnSchemas(source.sql(), formerName));
    return !unqualified.equals(source) && hasSamePlan(createContext(), unqualified)
        ? unqualified
        : source;
  }

  /**
   * Returns whether the view has the same plan if the column gets {@code newName}, or is dropped
   * for null.
   */
  public boolean isUnaffected(Table table, int columnIndex, @Nullable String newName) {
    BindContext context = createContext();
    context.setTableEditor(
        (read, rows) ->
            read.id() == table.id()
                    && context.findCurrentView().equals(Optional.of(view))
                    && columnIndex < rows.columns().size()
                ? editColumn(rows, columnIndex, newName)
                : rows);
    return hasSamePlan(context, view);
  }

  private boolean hasSamePlan(BindContext context, View changed) {
    Relation before = new RelationBinder(createContext()).bindView(view);
    try {
      return before.equals(new RelationBinder(context).bindView(changed));
    } catch (TrivetException error) {
      if (!error.getSqlState().isCausedByStatementText()) {
        throw error;
      }
      return false;
    }
  }

  private static Relation editColumn(Relation rows, int columnIndex, @Nullable String newName) {
    List<Column> columns = new ArrayList<>(rows.columns());
    List<String> names = new ArrayList<>(rows.names());
    if (newName == null) {
      columns.remove(columnIndex);
      names.remove(columnIndex);
    } else {
      names.set(columnIndex, newName);
    }
    return Relation.of(rows.plan(), columns, names);
  }

  private BindContext createContext() {
    BindContext context = new BindContext(snapshot, session, Parameters.ofValues(List.of()), false);
    context.omitVirtualRows();
    return context;
  }
}
