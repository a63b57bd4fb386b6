package dev.trivet.session.statement;

import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Table;
import dev.trivet.columnar.Batch;
import dev.trivet.columnar.MultisetHash;
import dev.trivet.coordinator.transaction.Transaction;
import dev.trivet.copy.CopyFormat;
import dev.trivet.copy.DefaultFiller;
import dev.trivet.copy.RecordConverter;
import dev.trivet.expression.text.TextFormat;
import dev.trivet.plan.Expression;
import dev.trivet.session.OpenLoad;
import dev.trivet.session.StatementContext;
import dev.trivet.session.monitoring.QueryRecord;
import dev.trivet.session.result.Result;
import dev.trivet.sql.ast.Statement;
import dev.trivet.sql.binder.TableDefinitions;
import java.io.InputStream;
import java.time.ZoneId;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;

/** COPY FROM STDIN. */
record CopyFromHandler(Statement.CopyFrom copy) implements StatementHandler {
  @Override
  public Result execute(StatementContext context, QueryRecord record) {
    LoadCommands loads = new LoadCommands(context, record);
    Transaction transaction = context.beginRowWrite("COPY FROM", copy.table());
    Table table = context.resolveTable(copy.table(), Privilege.INSERT);
    CopyFormat format = CopyFormat.parse(copy.options());
    List<String> fieldNames =
        copy.columnNames().isEmpty() ? table.getColumnNames() : copy.columnNames();
    int[] fieldIndexes = findFieldIndexes(table, fieldNames);
    IntPredicate isAbsent = index -> fieldIndexes[index] == RecordConverter.ABSENT;
    Map<Integer, Expression> defaults =
        context.createBinder().bindAssignedDefaults(table, isAbsent);
    record.publish();
    Optional<OpenLoad> load = loads.openLoad(transaction, table);
    InputStream input =
        context.getSession().client().beginCopyIn(fieldNames.size(), format.binary());
    ZoneId zone = context.getSession().settings().getZone();
    RecordConverter rows =
        new RecordConverter(
            format.openReader(input),
            DefaultFiller.relaxLayout(table.layout(), defaults.keySet()).columns(),
            fieldIndexes,
            fieldNames.size(),
            type -> format.createParser(new TextFormat(type, zone)));
    UnaryOperator<Consumer<Batch>> fillDefaults =
        sink -> DefaultFiller.wrapSink(table.layout().getTypes(), defaults, isAbsent, sink);
    List<Integer> absentIndexes =
        IntStream.range(0, fieldIndexes.length).filter(isAbsent).boxed().toList();
    Optional<MultisetHash.Scheme> scheme =
        LoadCommands.findHashScheme(context, table)
            .map(found -> found.withAbsentIndexes(absentIndexes));
    return loads.finishLoad(
        "COPY "
            + loads.loadRows(load, table, rows, scheme, fillDefaults, UnaryOperator.identity()));
  }

  private static int[] findFieldIndexes(Table table, List<String> fieldNames) {
    List<Integer> columnIndexes = TableDefinitions.findColumnIndexes(table, fieldNames);
    int[] fieldIndexes = new int[table.getColumnNames().size()];
    Arrays.fill(fieldIndexes, RecordConverter.ABSENT);
    for (int field = 0; field < columnIndexes.size(); field++) {
      fieldIndexes[columnIndexes.get(field)] = field;
    }
    return fieldIndexes;
  }
}
