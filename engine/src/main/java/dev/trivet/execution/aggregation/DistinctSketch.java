package dev.trivet.execution.aggregation;

import com.dynatrace.hash4j.distinctcount.UltraLogLog;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Counts distinct hashes. Up to {@link #MAX_TOKEN_COUNT}, it is a set of their 32-bit tokens, and
 * beyond that an UltraLogLog sketch.
 *
 * <p>Both the form and the estimate are functions of the set of hashes alone. No order, repetition
 * or sequence of merges changes them, so every plan of a query has the same result.
 */
final class DistinctSketch {
  static final int MAX_TOKEN_COUNT = 512;

  /** The relative standard error is 0.782 divided by the square root of the register count. */
  private static final int PRECISION = 12;

  /** Also the largest result of {@link #getArrayBytes}. */
  static final int REGISTER_COUNT = 1 << PRECISION;

  private static final int TOKEN_MULTIPLIER = 0x9E3779B9;
  private static final int[] NO_SLOTS = {};

  /** A hash table of the complements of tokens. No token is -1, so 0 marks an empty slot. */
  private int[] slots = NO_SLOTS;

  private int tokenCount;
  private @Nullable UltraLogLog registers;

  void addHash(long hash) {
    if (registers != null) {
      registers.add(hash);
    } else {
      addToken(UltraLogLog.computeToken(hash));
    }
  }

  void addSketch(DistinctSketch other) {
    if (other.registers != null) {
      convertToRegisters().add(other.registers);
    }
    addSlots(other.slots);
  }

  /** Adds a result of {@link #encode}, from {@code start} up to {@code end}. */
  void addEncoded(byte[] data, int start, int end) {
    if (end - start == REGISTER_COUNT) {
      convertToRegisters().add(UltraLogLog.wrap(Arrays.copyOfRange(data, start, end)));
      return;
    }
    ByteBuffer tokens = ByteBuffer.wrap(data, start, end - start);
    while (tokens.hasRemaining()) {
      addToken(tokens.getInt());
    }
  }

  /** Returns the registers, or else the tokens, which are always shorter. */
  byte[] encode() {
    if (registers != null) {
      return registers.getState();
    }
    ByteBuffer tokens = ByteBuffer.allocate(tokenCount * Integer.BYTES);
    for (int slot : slots) {
      if (slot != 0) {
        tokens.putInt(~slot);
      }
    }
    return tokens.array();
  }

  long estimateCount() {
    return registers == null ? tokenCount : Math.round(registers.getDistinctCountEstimate());
  }

  /** Returns the size of the slots or registers, which is at least that of {@link #encode}. */
  int getArrayBytes() {
    return registers == null ? slots.length * Integer.BYTES : REGISTER_COUNT;
  }

  private void addToken(int token) {
    if (registers != null) {
      registers.addToken(token);
      return;
    }
    if (slots.length > 0 && slots[findSlot(token)] != 0) {
      return;
    }
    if (tokenCount == MAX_TOKEN_COUNT) {
      convertToRegisters().addToken(token);
      return;
    }
    if (2 * tokenCount == slots.length) {
      int[] oldSlots = slots;
      slots = new int[Math.max(4, 2 * slots.length)];
      tokenCount = 0;
      addSlots(oldSlots);
    }
    slots[findSlot(token)] = ~token;
    tokenCount++;
  }

  private void addSlots(int[] sourceSlots) {
    for (int slot : sourceSlots) {
      if (slot != 0) {
        addToken(~slot);
      }
    }
  }

  /** Returns the index of the slot that holds {@code token}, or of the empty one for it. */
  private int findSlot(int token) {
    int mask = slots.length - 1;
    int index = ((token * TOKEN_MULTIPLIER) >>> Short.SIZE) & mask;
    while (slots[index] != 0 && slots[index] != ~token) {
      index = (index + 1) & mask;
    }
    return index;
  }

  private UltraLogLog convertToRegisters() {
    if (registers == null) {
      registers = UltraLogLog.create(PRECISION);
      addSlots(slots);
      slots = NO_SLOTS;
    }
    return registers;
  }
}
