/**
 * One handler for each statement that changes only the catalog: those that define relations, roles,
 * owners, grants and comments. A handler resolves names with {@code NameResolver}, asks {@code
 * AccessControl}, and stages its changes in the {@code Transaction}. It sees its session only
 * through {@link dev.trivet.session.definition.DefinitionContext}.
 */
package dev.trivet.session.definition;
