package dev.trivet.execution;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.trivet.io.Futures;
import dev.trivet.io.LaneLedger;
import dev.trivet.io.LaneState;
import dev.trivet.io.WorkMeter;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class MemoryPoolTest {
  private final MemoryPool pool = new MemoryPool(1000);

  @Test
  void reportsAWaitForMemory() {
    LaneLedger ledger = new LaneLedger();
    ledger.startCounting(1, () -> 0, System.nanoTime());
    pool.createGrant(Long.MAX_VALUE).createReservation().resize(800);
    new WorkMeter(ledger.build).runTask(() -> pool.awaitReservation(400, _ -> false).close());
    assertThat(ledger.createReport(System.nanoTime()).build().getSeconds(LaneState.MEMORY))
        .isPositive();
  }

  @Test
  void headroomServesOnlyWorkingSets() {
    assertThat(pool.createReservation().tryResize(800)).isTrue();
    MemoryReservation later = pool.createReservation();
    assertThat(later.tryResize(1)).isFalse();
    later.resize(200);
    assertThatThrownBy(() -> later.resize(201)).hasMessageContaining("memory_bytes = 1000");
    assertThat(pool.getUsedBytes()).isEqualTo(1000);
  }

  @Test
  void aLargeQueryLeavesRoomForTheWorkingSetOfASmallOne() {
    MemoryReservation large = pool.createGrant(Long.MAX_VALUE).createReservation();
    assertThatThrownBy(() -> large.resize(1000)).hasMessageContaining("memory_bytes = 1000");
    large.resize(969);
    pool.createGrant(Long.MAX_VALUE).createReservation().resize(31);
    assertThat(pool.getUsedBytes()).isEqualTo(1000);
  }

  @Test
  void smallGrantsBorrowBoundedHeadroomFromAFullPool() {
    assertThat(pool.createReservation().tryResize(800)).isTrue();
    MemoryPool firstGrant = pool.createGrant(Long.MAX_VALUE);
    MemoryReservation second = pool.createGrant(Long.MAX_VALUE).createReservation();
    MemoryReservation third = pool.createGrant(Long.MAX_VALUE).createReservation();
    assertThat(firstGrant.createReservation().tryResize(31)).isTrue();
    assertThat(firstGrant.createReservation().tryResize(1)).isFalse();
    assertThat(second.tryResize(31)).isTrue();
    assertThat(third.tryResize(1)).isFalse();

    second.close();
    assertThat(third.tryResize(31)).isTrue();
    firstGrant.releaseAll();
    assertThat(second.tryResize(31)).isTrue();
  }

  @Test
  void aSmallGrantEvictsTheCacheFromTheHeadroomThatItBorrows() {
    fillCache();
    assertThat(pool.createReservation().tryResize(800)).isTrue();
    assertThat(pool.createGrant(Long.MAX_VALUE).createReservation().tryResize(32)).isFalse();
    assertThat(getCacheBytes()).isEqualTo(150);
    assertThat(pool.createGrant(Long.MAX_VALUE).createReservation().tryResize(31)).isTrue();
    assertThat(pool.createGrant(Long.MAX_VALUE).createReservation().tryResize(31)).isTrue();
    assertThat(pool.getUsedBytes()).isEqualTo(969);
  }

  @Test
  void aGrantReclaimsFromOtherQueriesOnlyWithinItsOwnLimit() {
    MemoryReservation other = pool.createReservation();
    other.resize(800);
    MemoryPool.QueryReclaimer reclaimer = bytes -> other.tryResize(other.getBytes() - bytes);
    MemoryReservation table = pool.createGrant(300, reclaimer).createReservation();
    assertThat(table.tryResize(300)).isTrue();
    assertThat(table.tryResize(301)).isFalse();
    assertThat(other.getBytes()).isEqualTo(500);
  }

  @Test
  void aWorkingSetWaitsForABriefPeakToEnd() {
    MemoryReservation peak = pool.createReservation();
    assertThat(peak.tryResizeBriefly(1000)).isTrue();
    AtomicInteger refusalCount = new AtomicInteger();
    MemoryPool.QueryReclaimer endPeak =
        _ -> {
          if (refusalCount.incrementAndGet() == 3) {
            peak.resize(950);
          }
          return false;
        };
    pool.createGrant(800, endPeak).createReservation().resize(50);
    assertThat(pool.getUsedBytes()).isEqualTo(1000);
  }

  @Test
  void grantLimitsItsReservationsAndReleasesThem() {
    MemoryPool grant = pool.createGrant(100);
    assertThat(grant.createReservation().tryResize(60)).isTrue();
    assertThat(grant.createReservation().tryResize(60)).isFalse();
    grant.releaseAll();
    assertThat(pool.getUsedBytes()).isZero();
    assertThat(grant.takePeakBytes()).isEqualTo(60);
  }

  @Test
  void cacheIsEvictedAgainIfAnotherLaneTakesTheReleasedBytes() {
    MemoryReservation otherLane = pool.createReservation();
    fillCache();
    pool.setReclaimer(bytes -> evictCachedBytes(bytes) && otherLane.tryResize(100));
    assertThat(pool.createReservation().tryResize(200)).isTrue();
    assertThat(getCacheBytes()).isEqualTo(650);
  }

  @Test
  void cacheIsEvictedBeforeAnOperatorSpills() {
    fillCache();
    assertThat(pool.createReservation().tryResize(800)).isTrue();
    assertThat(getCacheBytes()).isEqualTo(150);
    assertThat(pool.createReservation().tryResize(1)).isFalse();
  }

  @Test
  void workingSetsTakeAllHeadroomBackFromTheCache() {
    fillCache();
    assertThat(pool.createReservation().tryResize(800)).isTrue();
    assertThat(pool.createReservation().tryResizeWorkingSet(200)).isTrue();
    assertThat(getCacheBytes()).isZero();
    assertThat(pool.tryResizeCache(1)).isFalse();
    assertThat(pool.takePeakBytes()).isEqualTo(1000);
  }

  @Test
  void aReservationThatCannotFitEvictsNothing() {
    fillCache();
    assertThat(pool.createReservation().tryResize(801)).isFalse();
    assertThat(getCacheBytes()).isEqualTo(950);
  }

  private void fillCache() {
    assertThat(pool.tryResizeCache(951)).isFalse();
    assertThat(pool.tryResizeCache(950)).isTrue();
    pool.setReclaimer(this::evictCachedBytes);
  }

  private boolean evictCachedBytes(long bytes) {
    return pool.tryResizeCache(getCacheBytes() - bytes);
  }

  private long getCacheBytes() {
    return pool.getUsedBytes() - pool.getReservedBytes();
  }

  @Test
  @Timeout(30)
  void backgroundWorkWaitsForQueriesAndMakesThemSpill() {
    MemoryReservation query = pool.createGrant(800).createReservation();
    query.resize(700);
    CompletableFuture<MemoryReservation> encoder =
        Futures.supplyAsync(() -> pool.awaitReservation(400));
    while (query.tryResize(701)) {
      query.resize(700);
    }
    assertThat(encoder).isNotDone();

    query.resize(450);
    assertThat(Futures.await(encoder).getBytes()).isEqualTo(400);
    assertThat(pool.takePeakBytes()).isEqualTo(850);
  }

  @Test
  @Timeout(30)
  void backgroundWorkDoesNotWaitForSmallQueries() {
    pool.createReservation().resize(700);
    pool.createGrant(800).createReservation().resize(10);
    assertThat(pool.awaitReservation(400).getBytes()).isZero();
  }

  @Test
  @Timeout(30)
  void backgroundWorkDoesNotWaitForMemoryThatNoQueryHolds() {
    pool.createReservation().resize(700);
    assertThat(pool.awaitReservation(400).getBytes()).isZero();
  }
}
