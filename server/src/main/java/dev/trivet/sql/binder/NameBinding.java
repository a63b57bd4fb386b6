package dev.trivet.sql.binder;

import dev.trivet.catalog.StoredRelation;
import dev.trivet.catalog.View;
import dev.trivet.sql.ast.QualifiedName;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What one relation name in a FROM clause or a {@code regclass} literal denotes.
 *
 * @param schemaName the schema by which the text can qualify its columns
 * @param relation null for a system table
 * @param reader the view whose text has the name; null for the statement's own text
 * @param columnPositions those of the column names and stars that it qualifies, as bound so far
 */
record NameBinding(
    QualifiedName name,
    String schemaName,
    @Nullable StoredRelation relation,
    @Nullable View reader,
    Set<Integer> columnPositions) {}
