package dev.trivet.catalog.raft;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.ratis.RaftConfigKeys;
import org.apache.ratis.conf.RaftProperties;
import org.apache.ratis.server.RaftServerConfigKeys;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;

/** Ratis's configuration. */
final class RaftSettings {
  static final int SNAPSHOT_INTERVAL_ENTRIES = 512;
  static final int MAX_ENTRY_BYTES = 32 << 20;

  /** Ratis needs room for its own framing beyond an entry, and beyond that in the write buffer. */
  static final SizeInBytes MAX_FRAMED_ENTRY_SIZE = SizeInBytes.valueOf(MAX_ENTRY_BYTES + 1024);

  /** A cold or busy follower must be able to store one request within its timeout. */
  private static final int MAX_ENTRIES_PER_APPEND = 32;

  /** The length and the checksum of an entry in a segment. */
  private static final int SEGMENT_BYTES_PER_ENTRY = 8;

  private RaftSettings() {}

  static RaftProperties createProperties(Path directory, Duration electionTimeout) {
    RaftProperties properties = new RaftProperties();
    RaftConfigKeys.Rpc.setType(properties, new TransportRpcType());
    RaftServerConfigKeys.setStorageDir(properties, List.of(directory.toFile()));
    setTimeouts(properties, electionTimeout);
    setLogLimits(properties);
    // A power loss can tear the last write. RaftMember refuses any other damage before Ratis
    // starts.
    RaftServerConfigKeys.Log.setCorruptionPolicy(properties, CorruptionPolicy.WARN_AND_RETURN);
    return properties;
  }

  private static void setTimeouts(RaftProperties properties, Duration electionTimeout) {
    TimeDuration timeout = TimeDuration.valueOf(electionTimeout.toMillis(), TimeUnit.MILLISECONDS);
    RaftServerConfigKeys.Rpc.setTimeoutMin(properties, timeout);
    RaftServerConfigKeys.Rpc.setTimeoutMax(properties, timeout.multiply(2));
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMin(properties, timeout.multiply(0.02));
    RaftServerConfigKeys.Rpc.setFirstElectionTimeoutMax(properties, timeout.multiply(0.2));
    RaftServerConfigKeys.Rpc.setSleepTime(properties, timeout.multiply(0.1));
    RaftServerConfigKeys.LeaderElection.setLeaderStepDownWaitTime(properties, timeout.multiply(2));
    // By default Ratis shuts down for good after a pause of one minute, such as a SIGSTOP.
    RaftServerConfigKeys.setCloseThreshold(properties, TimeDuration.valueOf(3650, TimeUnit.DAYS));
  }

  private static void setLogLimits(RaftProperties properties) {
    RaftServerConfigKeys.Snapshot.setAutoTriggerEnabled(properties, true);
    // CatalogStateMachine decides when a snapshot is due, and how much of the log is purged.
    RaftServerConfigKeys.Snapshot.setAutoTriggerThreshold(properties, 1);
    RaftServerConfigKeys.Snapshot.setTriggerWhenStopEnabled(properties, false);
    RaftServerConfigKeys.Log.setPurgeUptoSnapshotIndex(properties, true);
    RaftServerConfigKeys.Log.setPurgeGap(properties, 1);
    RaftServerConfigKeys.Log.setSegmentSizeMax(properties, SizeInBytes.valueOf("8MB"));
    RaftServerConfigKeys.Log.setSegmentCacheNumMax(properties, 2);
    RaftServerConfigKeys.Log.setPreallocatedSize(properties, SizeInBytes.valueOf("256KB"));
    // Commit indexes travel in heartbeats; logging them too would double the fsyncs.
    RaftServerConfigKeys.Log.setLogMetadataEnabled(properties, false);
    RaftServerConfigKeys.Log.Appender.setBufferElementLimit(properties, MAX_ENTRIES_PER_APPEND);
    RaftServerConfigKeys.Log.Appender.setBufferByteLimit(properties, MAX_FRAMED_ENTRY_SIZE);
    // A full buffer would be written before SyncedIndexFile has followed a truncation.
    RaftServerConfigKeys.Log.setWriteBufferSize(
        properties,
        SizeInBytes.valueOf(
            MAX_FRAMED_ENTRY_SIZE.getSize() + SEGMENT_BYTES_PER_ENTRY * MAX_ENTRIES_PER_APPEND));
  }
}
