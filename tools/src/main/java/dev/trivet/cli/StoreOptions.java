package dev.trivet.cli;

import dev.trivet.loader.RoleTimeZone;
import dev.trivet.loader.SqlUrl;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLWarning;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** What {@code trivet backup}, {@code restore} and {@code export} share. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class StoreOptions {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec spec;

  @Option(
      names = "--url",
      required = true,
      description = "The coordinators' PostgreSQL URL, with a superuser.")
  private String url;

  @Parameters(
      index = "0",
      paramLabel = "LOCATION",
      description = {
        "A directory that every node sees, or s3://bucket/prefix.",
        S3Environment.DESCRIPTION
      })
  private String location;

  /** Calls a procedure without a timeout, and prints the values of its row with {@code format}. */
  void callProcedure(String name, List<String> options, String format) {
    List<String> arguments =
        Stream.concat(listLocationArguments().stream(), options.stream()).toList();
    String sql =
        "CALL trivet.%s(%s)"
            .formatted(name, String.join(", ", Collections.nCopies(arguments.size(), "?")));
    SqlUrl sqlUrl = SqlUrl.parse(url);
    try (Connection connection = sqlUrl.connect();
        PreparedStatement setting = connection.prepareStatement("SET statement_timeout = 0");
        PreparedStatement call = connection.prepareStatement(sql)) {
      setting.execute();
      RoleTimeZone.applyDefault(connection, sqlUrl);
      for (int index = 0; index < arguments.size(); index++) {
        call.setString(index + 1, arguments.get(index));
      }
      ResultSet row = call.executeQuery();
      row.next();
      Object[] values = new Object[row.getMetaData().getColumnCount()];
      for (int index = 0; index < values.length; index++) {
        values[index] = row.getString(index + 1);
      }
      for (SQLWarning warning = call.getWarnings();
          warning != null;
          warning = warning.getNextWarning()) {
        spec.commandLine().getErr().println("warning: " + warning.getMessage());
      }
      spec.commandLine().getOut().println(format.formatted(values));
    } catch (SQLException error) {
      throw SqlUrl.translateError(error);
    }
  }

  /** The credentials become parameters, which no statement's text shows. */
  private List<String> listLocationArguments() {
    if (!location.contains("://")) {
      return List.of(Path.of(location).toAbsolutePath().normalize().toString());
    }
    List<String> arguments = new ArrayList<>(List.of(location));
    S3Environment.readOptions().forEach((name, value) -> arguments.add(name + "=" + value));
    return arguments;
  }
}
