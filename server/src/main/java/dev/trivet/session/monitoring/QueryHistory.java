package dev.trivet.session.monitoring;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.trivet.catalog.ObjectIds;
import dev.trivet.catalog.User;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.coordinator.query.QueryProgress;
import dev.trivet.session.Services;
import dev.trivet.session.monitoring.HistoryEntry.Origin;
import dev.trivet.sql.Identifiers;
import java.net.InetAddress;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns one coordinator's statements and failed logins into history entries. Thread-safe. */
public final class QueryHistory {
  private static final Logger LOG = LoggerFactory.getLogger(QueryHistory.class);
  private static final int HEAP_BYTES_PER_BUFFER_BYTE = 32;

  /** About what the columns besides the texts store. */
  private static final int STORED_BYTES_PER_ROW = 100;

  /** What remains of the text of DDL beyond its user's quota. */
  private static final int MAX_SHORT_TEXT_LENGTH = 300;

  private final Services services;
  private final QueryLog log;
  private final HistoryBuffer buffer =
      new HistoryBuffer(
          Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_BUFFER_BYTE, this::createGapEntry);
  private final HistoryQuotas quotas = new HistoryQuotas();
  private volatile @Nullable HistoryJournal journal;
  private volatile @Nullable HistorySpool spool;

  public QueryHistory(Services services, QueryLog log) {
    this.services = services;
    this.log = log;
  }

  /** The user {@code userName}, if there is one, sees the entry too. */
  public void recordFailedLogin(
      String userName, String applicationName, InetAddress address, TrivetException error) {
    User user = services.catalog().getLocalState().users().get(userName);
    Origin origin =
        new Origin(
            user == null ? ObjectIds.NONE : user.id(),
            null,
            Identifiers.truncateName(applicationName),
            address.getHostAddress());
    buffer.addEntry(createEvent("LOGIN", Identifiers.truncateName(userName), origin, error), true);
  }

  /** {@code endsAuditedBlock} marks the COMMIT or ROLLBACK of a block with DDL or grants. */
  HistoryEntry createEntry(
      QueryStatus status,
      Origin origin,
      @Nullable String tag,
      @Nullable SqlState sqlState,
      QueryProgress progress,
      boolean isAudited,
      boolean endsAuditedBlock) {
    boolean needsJournal =
        endsAuditedBlock
            || (isAudited
                && (sqlState == null || sqlState == SqlState.TRANSACTION_RESOLUTION_UNKNOWN));
    boolean hasPlan = progress.getProfile().isPresent();
    boolean keepsPlan = hasPlan && !progress.isConfidential() && isSlow(status);
    boolean fitsQuota = chargeQuota(status, origin.userId(), isAudited || needsJournal, keepsPlan);
    HistorySeries series =
        needsJournal || (isAudited && fitsQuota)
            ? HistorySeries.AUDIT
            : fitsQuota ? HistorySeries.GENERAL : HistorySeries.OVERFLOW;
    // The size limit does not delete such a row, so it must be small.
    boolean isShortened = series == HistorySeries.AUDIT && !fitsQuota;
    boolean storesPlan = keepsPlan && !isShortened;
    return new HistoryEntry(
        isShortened ? status.withText(shortenText(status.text())) : status,
        origin,
        tag,
        sqlState,
        hasPlan ? QueryMeasurements.summarizeAsync(progress, storesPlan) : null,
        storesPlan,
        series,
        needsJournal);
  }

  void addEntry(HistoryEntry entry) {
    if (entry.needsJournal()) {
      writeToJournal(entry, () -> true);
    }
    buffer.addEntry(entry, entry.series() == HistorySeries.AUDIT);
  }

  /** Makes the entry of a BEGIN as durable as that of DDL, unless a batch has stored it. */
  void auditBlockStart(HistoryEntry begin) {
    QueryStatus status = begin.status();
    boolean fitsQuota = chargeQuota(status, begin.origin().userId(), true, false);
    HistoryEntry audited =
        new HistoryEntry.Stored(
                fitsQuota ? status : status.withText(shortenText(status.text())),
                begin.origin(),
                begin.tag(),
                begin.sqlState())
            .toEntry();
    buffer.replaceEntry(begin, audited);
    writeToJournal(audited, () -> buffer.containsEntry(audited));
  }

  private void writeToJournal(HistoryEntry entry, BooleanSupplier isUnstored) {
    HistoryJournal current = journal;
    if (current != null && !getSettings().retention().isZero()) {
      current.writeEntry(entry, isUnstored);
    }
  }

  void setJournal(HistoryJournal newJournal) {
    journal = newJournal;
  }

  void setSpool(HistorySpool newSpool) {
    spool = newSpool;
  }

  /** The spool takes at most the history's size limit, beyond which the rows would be deleted. */
  Optional<HistorySpool.SpoolFile> spoolEntries(List<HistoryEntry> entries) {
    return Optional.ofNullable(spool)
        .flatMap(current -> current.writeEntries(entries, getSettings().maxBytes()));
  }

  void resolveSpoolFile(HistorySpool.SpoolFile file, UnaryOperator<HistoryEntry> applyOutcome) {
    Objects.requireNonNull(spool).resolveFile(file, applyOutcome);
  }

  /** A superuser has no quota, since it can change the limits. */
  private boolean chargeQuota(
      QueryStatus status, long userId, boolean isAudited, boolean keepsPlan) {
    User user = services.catalog().getLocalState().users().get(status.user());
    long bytes =
        STORED_BYTES_PER_ROW
            + (long) status.text().getBytes(UTF_8).length
            + Objects.toString(status.error(), "").getBytes(UTF_8).length
            + (keepsPlan ? QueryMeasurements.MAX_PLAN_LENGTH : 0);
    return (user != null && user.superuser())
        || quotas.addBytes(userId, isAudited, bytes, getSettings(), System.currentTimeMillis());
  }

  private static String shortenText(String text) {
    return text.codePointCount(0, text.length()) <= MAX_SHORT_TEXT_LENGTH
        ? text
        : text.substring(0, text.offsetByCodePoints(0, MAX_SHORT_TEXT_LENGTH));
  }

  private HistorySettings getSettings() {
    return HistorySettings.of(services.catalog().getLocalState());
  }

  HistoryBuffer getBuffer() {
    return buffer;
  }

  private boolean isSlow(QueryStatus status) {
    return 1000 * status.elapsedSeconds() >= getSettings().planThreshold().toMillis();
  }

  private HistoryEntry createGapEntry(long droppedCount) {
    String message =
        "the query history lacks %d statements, because its buffer was full"
            .formatted(droppedCount);
    LOG.warn(message);
    return createEvent(
        "HISTORY GAP",
        "",
        new Origin(ObjectIds.NONE, null, "", null),
        new TrivetException(SqlState.INSUFFICIENT_RESOURCES, message));
  }

  private HistoryEntry createEvent(
      String tag, String userName, Origin origin, TrivetException error) {
    QueryStatus status =
        new QueryStatus(
            log.createId(),
            services.transport().getNodeId(),
            0,
            userName,
            QueryRecord.State.FAILED.toString(),
            ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()),
            0,
            null,
            null,
            0,
            null,
            "",
            "%.400s".formatted(error.getMessage()));
    return new HistoryEntry(
        status, origin, tag, error.getSqlState(), null, false, HistorySeries.AUDIT, false);
  }
}
