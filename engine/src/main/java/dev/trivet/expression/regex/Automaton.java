package dev.trivet.expression.regex;

import dev.trivet.expression.regex.RegexNode.Assertion;
import dev.trivet.expression.regex.RegexNode.CharacterSet;
import dev.trivet.io.cpu.TimeSlice;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Simulates an NFA in one direction, one character per step, in time proportional to its size. Each
 * path carries the offset at which it began, its origin. Paths stay in the order of their origins,
 * and of two paths that reach one state the earlier is kept.
 */
final class Automaton {
  static final int NO_MATCH = Integer.MAX_VALUE;
  private static final int STEPS_PER_CHARGE = 16;

  private final boolean isReversed;

  /** The edges that leave a state are a linked list, which ends with -1. */
  private final int[] firstEdges;

  private final int[] nextEdges;
  private final int[] targets;
  private final IntPredicate[] characterSets;
  private final @Nullable Assertion[] assertions;
  private final long[] visitedSteps;
  private final int[] stack;

  /** Pairs of an edge that needs a character and the origin of its path. */
  private int[] paths;

  private int[] previousPaths;
  private int pathsLength;
  private long step;
  private String text = "";
  private int offset;
  private int finalState;
  private int matchOrigin;

  Automaton(int stateCount, List<RegexCompiler.Edge> edges, boolean isReversed) {
    this.isReversed = isReversed;
    firstEdges = new int[stateCount];
    Arrays.fill(firstEdges, -1);
    nextEdges = new int[edges.size()];
    targets = new int[edges.size()];
    characterSets = new IntPredicate[edges.size()];
    assertions = new Assertion[edges.size()];
    for (int index = 0; index < edges.size(); index++) {
      RegexCompiler.Edge edge = edges.get(index);
      int source = isReversed ? edge.target() : edge.source();
      targets[index] = isReversed ? edge.source() : edge.target();
      nextEdges[index] = firstEdges[source];
      firstEdges[source] = index;
      if (edge.label() instanceof CharacterSet(IntPredicate members)) {
        characterSets[index] = members;
      } else if (edge.label() instanceof Assertion assertion) {
        assertions[index] = assertion;
      }
    }
    visitedSteps = new long[stateCount];
    stack = new int[edges.size() + 1];
    paths = new int[2 * edges.size()];
    previousPaths = new int[2 * edges.size()];
  }

  /** Discards all paths. A later path matches when it reaches {@code newFinalState}. */
  void resetPaths(String newText, int newOffset, int newFinalState) {
    text = newText;
    finalState = newFinalState;
    beginStep(newOffset);
  }

  /** Drops the text. The next call must be {@link #resetPaths}. */
  void releaseText() {
    text = "";
  }

  /** Begins a path in {@code state} at the current offset. */
  void startPath(int state) {
    addClosure(state, offset);
  }

  boolean hasPaths() {
    return pathsLength > 0;
  }

  boolean isActive(int state) {
    return visitedSteps[state] == step;
  }

  int getOffset() {
    return offset;
  }

  /** Returns the earliest origin of a match that ends at the current offset, or NO_MATCH. */
  int getMatchOrigin() {
    return matchOrigin;
  }

  /** Returns the states that the paths would enter by {@code code}, without their closures. */
  BitSet findTargets(int code) {
    BitSet states = new BitSet();
    for (int index = 0; index < pathsLength; index += 2) {
      if (characterSets[paths[index]].test(code)) {
        states.set(targets[paths[index]]);
      }
    }
    return states;
  }

  /** Advances the paths whose origins are at most {@code maxOrigin}, and drops the others. */
  void consumeCharacter(int maxOrigin) {
    int code = isReversed ? text.codePointBefore(offset) : text.codePointAt(offset);
    int[] current = paths;
    int length = pathsLength;
    paths = previousPaths;
    previousPaths = current;
    beginStep(offset + (isReversed ? -1 : 1) * Character.charCount(code));
    for (int index = 0; index < length && current[index + 1] <= maxOrigin; index += 2) {
      if (characterSets[current[index]].test(code)) {
        addClosure(targets[current[index]], current[index + 1]);
      }
    }
  }

  private void beginStep(int newOffset) {
    if (++step % STEPS_PER_CHARGE == 0) {
      TimeSlice.chargeWork((long) STEPS_PER_CHARGE * targets.length);
    }
    offset = newOffset;
    pathsLength = 0;
    matchOrigin = NO_MATCH;
  }

  private void addClosure(int initialState, int origin) {
    int depth = 0;
    stack[depth++] = initialState;
    while (depth > 0) {
      int state = stack[--depth];
      if (visitedSteps[state] == step) {
        continue;
      }
      visitedSteps[state] = step;
      if (state == finalState) {
        matchOrigin = origin;
        continue;
      }
      for (int edge = firstEdges[state]; edge >= 0; edge = nextEdges[edge]) {
        Assertion assertion = assertions[edge];
        if (characterSets[edge] != null) {
          paths[pathsLength++] = edge;
          paths[pathsLength++] = origin;
        } else if (assertion == null || assertion.holdsAt(text, offset)) {
          stack[depth++] = targets[edge];
        }
      }
    }
  }
}
