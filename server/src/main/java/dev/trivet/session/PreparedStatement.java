package dev.trivet.session;

import dev.trivet.pgcatalog.ParameterType;
import dev.trivet.session.result.ResultColumn;
import dev.trivet.sql.parser.ParsedStatement;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A parsed and described statement. It is bound and planned again at each execution, with its
 * parameters as constants.
 *
 * @param parsed null for an empty query string
 * @param declaredTypes the parameter types before inference
 * @param columns null if the statement returns no rows
 * @param literalZone the session's time zone at the preparation, in which literals are read
 */
public record PreparedStatement(
    @Nullable ParsedStatement parsed,
    List<ParameterType> declaredTypes,
    List<ParameterType> parameterTypes,
    @Nullable List<ResultColumn> columns,
    ZoneId literalZone) {}
