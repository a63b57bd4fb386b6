package dev.trivet.expression.regex;

import static dev.trivet.expression.regex.Automaton.NO_MATCH;

import dev.trivet.expression.value.CharacterType;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Finds the successive matches of one pattern, on one thread. A match starts as early as possible,
 * and is the longest or shortest there, as the whole pattern prefers. Subexpressions then divide it
 * from left to right, each by its own preference.
 */
public final class RegexMatcher {
  private final RegexNode syntax;
  private final Fragment root;
  private final Automaton forward;
  private final Automaton backward;

  /** The start and end offsets of each group, or -1. Group 0 is the whole match. */
  private final int[] bounds;

  /** Caches {@link RegexNode#canStartWith} for ASCII: 1 for true, -1 for false, 0 if unknown. */
  private final byte[] startCharacters = new byte[0x80];

  private String text = "";
  private int searchOffset;
  private boolean hasCaptures;

  /** Null until the second search, since one does not repay its transitions. */
  private @Nullable LazyDfa dfa;

  /** {@code flags} are those of {@code regexp_like}. */
  public RegexMatcher(String pattern, String flags, CharacterType characterType) {
    RegexParser parser = new RegexParser(pattern, flags, characterType);
    RegexCompiler compiler = new RegexCompiler();
    syntax = parser.parsePattern();
    root = compiler.compileNode(syntax);
    forward = compiler.createAutomaton(false);
    backward = compiler.createAutomaton(true);
    bounds = new int[2 * parser.getGroupCount() + 2];
  }

  /** Restarts the search at the beginning of {@code newText}. */
  public RegexMatcher resetText(String newText) {
    text = newText;
    searchOffset = 0;
    return this;
  }

  /** Like {@link #resetText(String)}, for the UTF-8 text from {@code start} up to {@code end}. */
  public RegexMatcher resetText(byte[] data, int start, int end) {
    if (searchWithDfa(data, start, end) != LazyDfa.MISMATCH) {
      return resetText(new String(data, start, end - start, StandardCharsets.UTF_8));
    }
    searchOffset = text.length() + 1;
    return this;
  }

  /** Returns whether the UTF-8 text from {@code start} up to {@code end} has a match. */
  public boolean containsMatch(byte[] data, int start, int end) {
    int result = searchWithDfa(data, start, end);
    return result == LazyDfa.UNDECIDED
        ? resetText(new String(data, start, end - start, StandardCharsets.UTF_8))
            .consumeText(RegexMatcher::findNext)
        : result == LazyDfa.MATCH;
  }

  /**
   * Returns the result of {@code search} in the current text, and then drops that text. A statement
   * has a matcher for each call and lane, and no account is charged for their texts.
   */
  public <T> T consumeText(Function<RegexMatcher, T> search) {
    try {
      return search.apply(this);
    } finally {
      resetText("");
      forward.releaseText();
      backward.releaseText();
    }
  }

  private int searchWithDfa(byte[] data, int start, int end) {
    if (dfa == null) {
      dfa = new LazyDfa(forward, root);
      return LazyDfa.UNDECIDED;
    }
    return dfa.searchText(data, start, end);
  }

  /** Finds the next match in one pass over the text. */
  public boolean findNext() {
    if (searchOffset > text.length()) {
      return false;
    }
    int start = NO_MATCH;
    int end = text.length();
    forward.resetPaths(text, searchOffset, root.exit());
    while (true) {
      if (start == NO_MATCH) {
        if (!forward.hasPaths() && forward.getMatchOrigin() == NO_MATCH) {
          forward.resetPaths(text, findCandidate(forward.getOffset()), root.exit());
        }
        forward.startPath(root.entry());
      }
      if (forward.getMatchOrigin() != NO_MATCH) {
        start = forward.getMatchOrigin();
        end = forward.getOffset();
      }
      if (forward.getOffset() == text.length() || (start != NO_MATCH && !forward.hasPaths())) {
        break;
      }
      forward.consumeCharacter(root.prefersShortest() ? start - 1 : start);
    }
    bounds[0] = start;
    bounds[1] = end;
    hasCaptures = false;
    searchOffset =
        start < end ? end : end == text.length() ? end + 1 : text.offsetByCodePoints(end, 1);
    return start != NO_MATCH;
  }

  public int getStart() {
    return bounds[0];
  }

  public int getEnd() {
    return bounds[1];
  }

  public int getGroupCount() {
    return bounds.length / 2 - 1;
  }

  /** Returns the text of a group of the current match, or null if the group took no part in it. */
  public @Nullable String getGroup(int group) {
    if (group > 0 && !hasCaptures) {
      Arrays.fill(bounds, 2, bounds.length, -1);
      assignCaptures(root, getStart(), getEnd());
      hasCaptures = true;
    }
    return bounds[2 * group] < 0 ? null : text.substring(bounds[2 * group], bounds[2 * group + 1]);
  }

  /** Returns the first offset from {@code minOffset} on at which a match can start. */
  private int findCandidate(int minOffset) {
    int offset = minOffset;
    for (; offset > 0 && offset < text.length() && text.charAt(offset) < 0x80; offset++) {
      char code = text.charAt(offset);
      if (startCharacters[code] == 0) {
        startCharacters[code] = (byte) (syntax.canStartWith(code, true) ? 1 : -1);
      }
      if (startCharacters[code] > 0) {
        break;
      }
    }
    return offset;
  }

  /** Requires that {@code fragment} matches from {@code start} to {@code end}. */
  private void assignCaptures(Fragment fragment, int start, int end) {
    switch (fragment.structure()) {
      case Fragment.Opaque _ -> {}
      case Fragment.Group(int index, Fragment body) -> {
        bounds[2 * index] = start;
        bounds[2 * index + 1] = end;
        assignCaptures(body, start, end);
      }
      case Fragment.Concatenation(List<Fragment> parts) -> {
        int offset = start;
        for (Fragment part : parts.subList(0, parts.size() - 1)) {
          int split = findEnd(part, offset, end, findStarts(part.exit(), fragment, offset, end));
          assignCaptures(part, offset, split);
          offset = split;
        }
        assignCaptures(parts.getLast(), offset, end);
      }
      case Fragment.Choice(List<Fragment> branches) -> assignFirstMatching(branches, start, end);
      case Fragment.Loop loop -> {
        if (start < end) {
          assignCaptures(loop.body(), findLastIteration(fragment, loop, start, end), end);
        } else if (!loop.body().prefersShortest()) {
          assignFirstMatching(List.of(loop.body()), start, end);
        }
      }
    }
  }

  private void assignFirstMatching(List<Fragment> candidates, int start, int end) {
    for (Fragment candidate : candidates) {
      if (findEnd(candidate, start, end, offset -> offset == end) == end) {
        assignCaptures(candidate, start, end);
        return;
      }
    }
  }

  /** Divides a range into non-empty iterations, and returns the start offset of the last one. */
  private int findLastIteration(Fragment fragment, Fragment.Loop loop, int start, int end) {
    IntPredicate canContinue = _ -> false;
    int iterationEnd = start;
    for (int index = 0; ; index++) {
      int iterationStart = iterationEnd;
      if (index < loop.continuations().size()) {
        canContinue = findStarts(loop.continuations().get(index), fragment, iterationStart, end);
      }
      iterationEnd =
          findEnd(
              loop.body(), iterationStart, end, canContinue.and(offset -> offset > iterationStart));
      if (iterationEnd == end) {
        return iterationStart;
      }
    }
  }

  /** Returns the preferred allowed end of a match that begins at {@code start}, or -1. */
  private int findEnd(Fragment fragment, int start, int limit, IntPredicate isAllowed) {
    int end = -1;
    forward.resetPaths(text, start, fragment.exit());
    forward.startPath(fragment.entry());
    while (true) {
      if (forward.getMatchOrigin() != NO_MATCH && isAllowed.test(forward.getOffset())) {
        end = forward.getOffset();
      }
      if (forward.getOffset() == limit
          || !forward.hasPaths()
          || (end >= 0 && fragment.prefersShortest())) {
        return end;
      }
      forward.consumeCharacter(start);
    }
  }

  /** Returns the offsets from which {@code state} reaches the fragment's exit at {@code end}. */
  private IntPredicate findStarts(int state, Fragment fragment, int limit, int end) {
    BitSet lengths = new BitSet();
    backward.resetPaths(text, end, fragment.entry());
    backward.startPath(fragment.exit());
    while (true) {
      if (backward.isActive(state)) {
        lengths.set(end - backward.getOffset());
      }
      if (backward.getOffset() == limit || !backward.hasPaths()) {
        return offset -> lengths.get(end - offset);
      }
      backward.consumeCharacter(end);
    }
  }
}
