package dev.trivet.session;

import dev.trivet.pgcatalog.ParameterType;
import dev.trivet.sql.parser.ParsedStatement;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A parsed and described statement. It is bound and planned again at each execution, with its
 * parameters as constants.
 *
 * @param parsed null for an empty query string
 * @param columns null if the statement returns no rows
 */
public record PreparedStatement(
    @Nullable ParsedStatement parsed,
    List<ParameterType> parameterTypes,
    @Nullable List<ResultColumn> columns) {}
