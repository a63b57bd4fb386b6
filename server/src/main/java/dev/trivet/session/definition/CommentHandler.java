package dev.trivet.session.definition;

import dev.trivet.catalog.CatalogObject;
import dev.trivet.catalog.ObjectEdit;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.User;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.NameResolver;
import dev.trivet.sql.binder.TableDefinitions;
import java.util.List;

/** COMMENT ON. */
public record CommentHandler(Statement.Comment comment) implements DefinitionHandler {
  /** Every coordinator keeps all comments in memory. */
  private static final int MAX_TEXT_LENGTH = 16_384;

  @Override
  public String getTag() {
    return "COMMENT";
  }

  @Override
  public void stageChanges(DefinitionContext context, Transaction transaction) {
    CatalogObject object = context.getResolver().getObject(comment.kind(), comment.name());
    String columnName = null;
    if (comment.columnName() != null && object instanceof StoredRelation relation) {
      columnName =
          relation
              .getColumnNames()
              .get(
                  TableDefinitions.findColumnIndexes(relation, List.of(comment.columnName()))
                      .getFirst());
      transaction.getObjectChanges().requireRelation(relation.id());
    } else {
      CatalogObject _ = NameResolver.requireKind(object, comment.kind());
    }
    if (object instanceof User role) {
      context
          .getAccess()
          .checkSuperuser("a comment on " + UserChanges.requireStoredRole(role).formatName());
    } else {
      context.getAccess().checkPrivilege(object, Privilege.OWN);
    }
    if (comment.text() != null && comment.text().length() > MAX_TEXT_LENGTH) {
      throw new TrivetException(
          SqlState.PROGRAM_LIMIT_EXCEEDED,
          "the comment exceeds the limit of " + MAX_TEXT_LENGTH + " characters");
    }
    transaction
        .getObjectChanges()
        .editObjects(List.of(new ObjectEdit.SetComment(object.id(), columnName, comment.text())));
  }
}
