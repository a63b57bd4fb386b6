package dev.trivet.expression.regex;

import dev.trivet.columnar.HeapAccount;
import dev.trivet.expression.value.CharacterType;
import dev.trivet.io.cpu.TimeSlice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Decides whether ASCII text contains a match, with one table lookup for each byte. A state is a
 * set of NFA states, and a transition is computed when it is first taken.
 */
final class LazyDfa {
  /** The result of a search, and the transitions that end one. */
  static final int MATCH = -1;

  static final int MISMATCH = -2;

  /** The text is not ASCII, or needs too many states. */
  static final int UNDECIDED = -3;

  /** No transition leads to the initial state, so its offset marks one that is not computed. */
  private static final int UNKNOWN = 0;

  private static final int END_OF_TEXT = 0x80;
  private static final int SYMBOL_COUNT = END_OF_TEXT + 1;
  private static final int MAX_STATE_COUNT = 128;

  /** {@code prefix} stands for all preceding text that assertions cannot tell from it. */
  private record State(BitSet nfaStates, String prefix) {}

  private final Automaton nfa;
  private final Fragment root;
  private final List<State> states = new ArrayList<>(List.of(new State(new BitSet(), "")));

  /** For each state and symbol, the offset of the next state's transitions, or a result. */
  private short[] transitions = new short[SYMBOL_COUNT];

  LazyDfa(Automaton nfa, Fragment root) {
    this.nfa = nfa;
    this.root = root;
  }

  int searchText(byte[] data, int start, int end) {
    if (end - start > SYMBOL_COUNT) {
      TimeSlice.chargeWork(end - start);
    }
    int stateOffset = 0;
    for (int offset = start; offset < end; offset++) {
      stateOffset = data[offset] < 0 ? UNDECIDED : getTransition(stateOffset, data[offset]);
      if (stateOffset < 0) {
        return stateOffset;
      }
    }
    return getTransition(stateOffset, END_OF_TEXT);
  }

  private int getTransition(int stateOffset, int symbol) {
    int transition = transitions[stateOffset + symbol];
    if (transition == UNKNOWN) {
      transition = computeTransition(states.get(stateOffset / SYMBOL_COUNT), symbol);
      transitions[stateOffset + symbol] = (short) transition;
    }
    return transition;
  }

  private int computeTransition(State state, int symbol) {
    nfa.resetPaths(
        symbol == END_OF_TEXT ? state.prefix : state.prefix + (char) symbol,
        state.prefix.length(),
        root.exit());
    state.nfaStates.stream().forEach(nfa::startPath);
    nfa.startPath(root.entry());
    if (nfa.getMatchOrigin() != Automaton.NO_MATCH) {
      return MATCH;
    }
    if (symbol == END_OF_TEXT) {
      return MISMATCH;
    }
    State next =
        new State(
            nfa.findTargets(symbol),
            symbol == '\n' ? "\n" : CharacterType.ASCII.isWord(symbol) ? "a" : " ");
    if (!states.contains(next)) {
      if (states.size() == MAX_STATE_COUNT) {
        return UNDECIDED;
      }
      states.add(next);
      int length = states.size() * SYMBOL_COUNT;
      transitions =
          HeapAccount.allocateObject(
              (long) length * Short.BYTES, () -> Arrays.copyOf(transitions, length));
    }
    return states.indexOf(next) * SYMBOL_COUNT;
  }
}
