package dev.trivet.catalog;

import java.util.List;

/**
 * One resolution of a relation's name, with the rights of {@code access}.
 *
 * @param triedSchemaNames the schemas that the name tried, also missing and unusable ones
 * @param schemaId the schema that has the relation, or in which the statement creates it
 * @param relationId {@link ObjectIds#NONE} for a relation that the statement creates
 */
public record NameLookup(
    String name,
    List<String> triedSchemaNames,
    long schemaId,
    long relationId,
    AccessControl access) {}
