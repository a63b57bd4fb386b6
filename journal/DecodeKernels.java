import dev.trivet.columnar.LongVector;
import dev.trivet.columnar.encoding.*;
import java.sql.*;

/**
 * Times the decoding of each column of sales, a page of every column in turn as in a scan.
 *
 * <p>java -cp 'target/trivet/lib/*' journal/DecodeKernels.java DATASET/sales/part-00030.parquet
 */
final int ROW_COUNT = 96 * 2048;

/** The cache misses that later operators cause between two pages. */
final int EVICTED_LINE_COUNT = Integer.getInteger("misses", 0);

final String[] COLUMNS = {
  "basket_id",
  "line_number",
  "sale_date - DATE '1970-01-01'",
  "store_id",
  "product_id",
  "promotion_id",
  "quantity * 1000",
  "unit_price * 100",
  "discount_amount * 100",
  "net_amount * 100",
  "tax_amount * 100",
  "epoch_us(scan_time)"
};

void main(String[] arguments) throws Exception {
  int count = COLUMNS.length;
  long[][] values = new long[count][ROW_COUNT];
  boolean[][] nulls = new boolean[count][];
  String sql =
      "SELECT %s FROM (FROM '%s' WHERE hash(basket_id) %% 8 = 0 LIMIT %d) ORDER BY sale_date, basket_id, line_number"
          .formatted(String.join(", ", COLUMNS), arguments[0], ROW_COUNT);
  try (Connection duckDb = DriverManager.getConnection("jdbc:duckdb:");
      ResultSet rows = duckDb.createStatement().executeQuery(sql)) {
    for (int row = 0; rows.next(); row++) {
      for (int column = 0; column < count; column++) {
        values[column][row] = rows.getLong(column + 1);
        if (rows.wasNull()) {
          nulls[column] = nulls[column] == null ? new boolean[ROW_COUNT] : nulls[column];
          nulls[column][row] = true;
        }
      }
    }
  }
  byte[][] chunks = new byte[count][];
  int[][] ends = new int[count][];
  ChunkDecoder[] decoders = new ChunkDecoder[count];
  for (int column = 0; column < count; column++) {
    ByteOutput output = new ByteOutput();
    LongVector vector = new LongVector(values[column], nulls[column]);
    ends[column] = new ChunkEncoder().encodeLongs(vector, ROW_COUNT, output);
    chunks[column] = Arrays.copyOf(output.getData(), output.getSize() + ByteInput.PADDING_BYTES);
    decoders[column] = new ChunkDecoder(true);
  }
  long[] hashTable = new long[1 << 23];
  SplittableRandom slots = new SplittableRandom(1);
  double[] fractions = {1, 0.3, 0.05};
  double[][] bestNanos = new double[count][fractions.length + 1];
  Arrays.stream(bestNanos).forEach(row -> Arrays.fill(row, Double.MAX_VALUE));
  for (int trial = 0; trial < 450; trial++) {
    int mode = trial % fractions.length;
    Random random = new Random(trial);
    int[] selection =
        IntStream.range(0, 2048).filter(_ -> random.nextDouble() < fractions[mode]).toArray();
    PageRows rows = new PageRows(2048, selection, selection.length);
    long[] pageNanos = new long[count];
    for (int page = -1; page < ROW_COUNT / 2048; page++) {
      for (int i = 0; i < EVICTED_LINE_COUNT; i++) {
        hashTable[slots.nextInt(hashTable.length)]++;
      }
      for (int column = 0; column < count; column++) {
        long startNanos = System.nanoTime();
        if (page < 0) {
          decoders[column].readHeader(new ByteInput(chunks[column], 0));
          bestNanos[column][0] = Math.min(bestNanos[column][0], System.nanoTime() - startNanos);
        } else {
          decoders[column].readPage(new ByteInput(chunks[column], ends[column][page]), rows);
          pageNanos[column] += System.nanoTime() - startNanos;
        }
      }
    }
    for (int column = 0; column < count; column++) {
      bestNanos[column][mode + 1] = Math.min(bestNanos[column][mode + 1], pageNanos[column]);
    }
  }
  IO.println("ns a row                        bits header    all    30%     5%");
  for (int column = 0; column < count; column++) {
    IO.print("%-30s %5.2f".formatted(COLUMNS[column], 8.0 * chunks[column].length / ROW_COUNT));
    Arrays.stream(bestNanos[column])
        .forEach(nanos -> IO.print("%7.2f".formatted(nanos / ROW_COUNT)));
    IO.println();
  }
}
