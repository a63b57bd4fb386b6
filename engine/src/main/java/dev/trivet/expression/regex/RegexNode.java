package dev.trivet.expression.regex;

import dev.trivet.expression.value.CharacterType;
import java.util.List;
import java.util.function.IntPredicate;

/** The syntax tree of a regular expression. */
sealed interface RegexNode {
  int UNBOUNDED = Integer.MAX_VALUE;

  /** Which of its possible matches a subexpression takes. */
  enum Preference {
    NONE,
    LONGEST,
    SHORTEST
  }

  record CharacterSet(IntPredicate members) implements RegexNode {}

  record Sequence(List<RegexNode> items) implements RegexNode {}

  record Alternation(List<RegexNode> branches) implements RegexNode {}

  record Capture(RegexNode body, int group) implements RegexNode {}

  record Repetition(RegexNode body, int minimum, int maximum, Preference preference)
      implements RegexNode {}

  /** The kinds of {@link Assertion}. */
  enum Anchor {
    TEXT_START,
    TEXT_END,
    LINE_START,
    LINE_END,
    WORD_START,
    WORD_END,
    WORD_BOUNDARY,
    NOT_WORD_BOUNDARY
  }

  /** A condition on the characters around an offset. */
  record Assertion(Anchor anchor, CharacterType type) implements RegexNode {
    boolean holdsAt(String text, int offset) {
      int before = offset == 0 ? '\n' : text.codePointBefore(offset);
      int after = offset == text.length() ? '\n' : text.codePointAt(offset);
      return switch (anchor) {
        case TEXT_START -> offset == 0;
        case TEXT_END -> offset == text.length();
        case LINE_START -> before == '\n';
        case LINE_END -> after == '\n';
        case WORD_START -> !type.isWord(before) && type.isWord(after);
        case WORD_END -> type.isWord(before) && !type.isWord(after);
        case WORD_BOUNDARY -> type.isWord(before) != type.isWord(after);
        case NOT_WORD_BOUNDARY -> type.isWord(before) == type.isWord(after);
      };
    }
  }

  /** Returns the preference of the outermost, then leftmost, operator that has one. */
  default Preference getPreference() {
    Preference preference = getOperatorPreference();
    for (RegexNode child : getChildren()) {
      preference = preference == Preference.NONE ? child.getPreference() : preference;
    }
    return preference;
  }

  default boolean containsPreference(Preference preference) {
    return getOperatorPreference() == preference
        || getChildren().stream().anyMatch(child -> child.containsPreference(preference));
  }

  default boolean containsCapture() {
    return this instanceof Capture || getChildren().stream().anyMatch(RegexNode::containsCapture);
  }

  /**
   * Returns false only if no match after the start of the text begins with {@code code}.
   *
   * @param restCanStart the same property of what follows this node
   */
  default boolean canStartWith(int code, boolean restCanStart) {
    return switch (this) {
      case CharacterSet set -> set.members().test(code);
      case Assertion assertion -> restCanStart && assertion.anchor() != Anchor.TEXT_START;
      case Repetition repetition when repetition.minimum() == 0 && restCanStart -> true;
      case Sequence sequence -> {
        boolean canStart = restCanStart;
        for (RegexNode item : sequence.items().reversed()) {
          canStart = item.canStartWith(code, canStart);
        }
        yield canStart;
      }
      default -> getChildren().stream().anyMatch(child -> child.canStartWith(code, restCanStart));
    };
  }

  private Preference getOperatorPreference() {
    return switch (this) {
      case Alternation _ -> Preference.LONGEST;
      case Repetition repetition -> repetition.preference();
      default -> Preference.NONE;
    };
  }

  private List<RegexNode> getChildren() {
    return switch (this) {
      case Sequence sequence -> sequence.items();
      case Alternation alternation -> alternation.branches();
      case Capture capture -> List.of(capture.body());
      case Repetition repetition -> List.of(repetition.body());
      default -> List.of();
    };
  }
}
