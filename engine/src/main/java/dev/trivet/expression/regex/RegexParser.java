package dev.trivet.expression.regex;

import static dev.trivet.expression.regex.RegexNode.UNBOUNDED;
import static dev.trivet.expression.regex.RegexScanner.END;
import static dev.trivet.expression.regex.RegexScanner.createSyntaxError;

import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.regex.RegexNode.Alternation;
import dev.trivet.expression.regex.RegexNode.Anchor;
import dev.trivet.expression.regex.RegexNode.Assertion;
import dev.trivet.expression.regex.RegexNode.Capture;
import dev.trivet.expression.regex.RegexNode.CharacterSet;
import dev.trivet.expression.regex.RegexNode.Preference;
import dev.trivet.expression.regex.RegexNode.Repetition;
import dev.trivet.expression.regex.RegexNode.Sequence;
import dev.trivet.expression.value.CharacterType;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Parses the syntax that PostgreSQL calls advanced regular expressions. */
final class RegexParser {
  private static final int MAX_GROUP_DEPTH = 50;
  private static final int MAX_ATOM_COUNT = 2000;
  private static final String UNBALANCED_PARENTHESES = "parentheses () not balanced";
  private static final String INVALID_OPERAND = "quantifier operand invalid";
  private static final Map<String, Anchor> ASSERTIONS =
      Map.of(
          "\\A", Anchor.TEXT_START,
          "\\Z", Anchor.TEXT_END,
          "\\m", Anchor.WORD_START,
          "\\M", Anchor.WORD_END,
          "\\y", Anchor.WORD_BOUNDARY,
          "\\Y", Anchor.NOT_WORD_BOUNDARY,
          "[[:<:]]", Anchor.WORD_START,
          "[[:>:]]", Anchor.WORD_END);

  private final RegexScanner scanner;
  private final CharacterType characterType;
  private boolean ignoresCase;
  private boolean excludesNewline;
  private boolean anchorsAtLines;
  private boolean ignoresWhitespace;
  private boolean isLiteral;
  private int groupCount;

  /** Counts a repeated atom once per copy in the automaton. */
  private int atomCount;

  RegexParser(String pattern, String flags, CharacterType characterType) {
    this.characterType = characterType;
    scanner = new RegexScanner(pattern);
    for (int flag : flags.codePoints().toArray()) {
      if (!applyFlag(flag)) {
        throw new TrivetException(
            SqlState.INVALID_PARAMETER_VALUE,
            "invalid regular expression option: \"" + Character.toString(flag) + "\"");
      }
    }
  }

  RegexNode parsePattern() {
    parseEmbeddedOptions();
    if (isLiteral) {
      List<RegexNode> items = new ArrayList<>();
      while (scanner.peekCharacter(0) != END) {
        addAtoms(1);
        items.add(createLiteral(scanner.readCharacter()));
      }
      return new Sequence(items);
    }
    RegexNode root = parseAlternation(0);
    if (scanner.peekCharacter(0) != END) {
      throw createSyntaxError(UNBALANCED_PARENTHESES);
    }
    return root;
  }

  int getGroupCount() {
    return groupCount;
  }

  private boolean applyFlag(int flag) {
    switch (flag) {
      case 'c', 'i' -> ignoresCase = flag == 'i';
      case 't', 'x' -> ignoresWhitespace = flag == 'x';
      case 'q' -> isLiteral = true;
      case 'm', 'n', 'p', 's', 'w' -> {
        excludesNewline = flag != 's' && flag != 'w';
        anchorsAtLines = flag != 's' && flag != 'p';
      }
      case 'b', 'e' ->
          throw RegexScanner.createUnsupported("the option \"" + Character.toString(flag) + "\"");
      default -> {
        return false;
      }
    }
    return true;
  }

  private void parseEmbeddedOptions() {
    isLiteral = isLiteral || scanner.skipPrefix("***=");
    if (isLiteral) {
      return;
    }
    scanner.skipPrefix("***:");
    if (characterType.isLetter(scanner.peekCharacter(2)) && scanner.skipPrefix("(?")) {
      while (!scanner.skipPrefix(")")) {
        if (!applyFlag(scanner.readCharacter())) {
          throw createSyntaxError("invalid embedded option");
        }
      }
    }
  }

  private RegexNode parseAlternation(int depth) {
    if (depth > MAX_GROUP_DEPTH) {
      throw createTooComplex();
    }
    List<RegexNode> branches = new ArrayList<>(List.of(parseBranch(depth)));
    while (scanner.skipPrefix("|")) {
      addAtoms(1);
      branches.add(parseBranch(depth));
    }
    return branches.size() == 1 ? branches.getFirst() : new Alternation(branches);
  }

  private RegexNode parseBranch(int depth) {
    List<RegexNode> items = new ArrayList<>();
    for (int next = peekToken(); next != END && next != '|' && next != ')'; next = peekToken()) {
      int previousAtomCount = atomCount;
      addAtoms(1);
      Anchor anchor = parseAnchor();
      if (anchor == null) {
        RegexNode atom = parseAtom(depth);
        items.add(parseQuantifier(atom, atomCount - previousAtomCount));
      } else {
        items.add(new Assertion(anchor, characterType));
      }
    }
    // PostgreSQL drops the preference of {1,1} on a fixed-length capture that ends a branch.
    if (!items.isEmpty()
        && items.getLast() instanceof Repetition(RegexNode body, int minimum, int maximum, _)
        && minimum == 1
        && maximum == 1
        && body.containsCapture()
        && body.getPreference() == Preference.NONE) {
      items.set(items.size() - 1, body);
    }
    return new Sequence(items);
  }

  private @Nullable Anchor parseAnchor() {
    if (scanner.skipPrefix("^")) {
      return anchorsAtLines ? Anchor.LINE_START : Anchor.TEXT_START;
    }
    if (scanner.skipPrefix("$")) {
      return anchorsAtLines ? Anchor.LINE_END : Anchor.TEXT_END;
    }
    for (Map.Entry<String, Anchor> entry : ASSERTIONS.entrySet()) {
      if (scanner.skipPrefix(entry.getKey())) {
        return entry.getValue();
      }
    }
    return null;
  }

  private RegexNode parseAtom(int depth) {
    if (isAtQuantifier()) {
      throw createSyntaxError(INVALID_OPERAND);
    }
    if (scanner.skipPrefix("(")) {
      return parseGroup(depth + 1);
    }
    if (scanner.skipPrefix(".")) {
      return createComplement(_ -> false);
    }
    if (scanner.skipPrefix("[^")) {
      return createComplement(scanner.readBracketMembers(getClasses()));
    }
    IntPredicate members =
        scanner.skipPrefix("[")
            ? scanner.readBracketMembers(getClasses())
            : scanner.readClassEscape(getClasses());
    return members == null ? createLiteral(scanner.readLiteral()) : new CharacterSet(members);
  }

  private RegexNode parseGroup(int depth) {
    if (Stream.of("?=", "?!", "?<=", "?<!").anyMatch(scanner::skipPrefix)) {
      throw RegexScanner.createUnsupported("a lookaround constraint");
    }
    int group = scanner.skipPrefix("?:") ? 0 : ++groupCount;
    RegexNode body = parseAlternation(depth);
    if (!scanner.skipPrefix(")")) {
      throw createSyntaxError(UNBALANCED_PARENTHESES);
    }
    return group == 0 ? body : new Capture(body, group);
  }

  private RegexNode parseQuantifier(RegexNode atom, int atomSize) {
    if (!isAtQuantifier()) {
      return atom;
    }
    int operator = scanner.readCharacter();
    if (operator != '{') {
      return new Repetition(
          atom, operator == '+' ? 1 : 0, operator == '?' ? 1 : UNBOUNDED, parsePreference());
    }
    int minimum = parseCount();
    boolean isRange = scanner.skipPrefix(",");
    int maximum = !isRange ? minimum : peekToken() == '}' ? UNBOUNDED : parseCount();
    if (peekToken() == END) {
      throw createSyntaxError("braces {} not balanced");
    }
    if (maximum < minimum || !scanner.skipPrefix("}")) {
      throw createSyntaxError("invalid repetition count(s)");
    }
    Preference preference = parsePreference();
    addAtoms(atomSize * Math.max(0, (maximum == UNBOUNDED ? minimum : maximum) - 1));
    return maximum == 0
        ? new Sequence(List.of())
        : new Repetition(atom, minimum, maximum, isRange ? preference : Preference.NONE);
  }

  private Preference parsePreference() {
    return scanner.skipPrefix("?") ? Preference.SHORTEST : Preference.LONGEST;
  }

  private int parseCount() {
    int count = 0;
    while (CharacterType.isDigit(peekToken())) {
      count = Math.min(count * 10 + scanner.readCharacter() - '0', MAX_ATOM_COUNT + 1);
    }
    return count;
  }

  /** A brace is an ordinary character unless a digit follows it. */
  private boolean isAtQuantifier() {
    int next = peekToken();
    return next == '{'
        ? CharacterType.isDigit(scanner.peekCharacter(findTokenDistance(1)))
        : next == '*' || next == '+' || next == '?';
  }

  /** Skips comments and ignored whitespace, and returns the next character. */
  private int peekToken() {
    scanner.skipCharacters(findTokenDistance(0));
    while (scanner.skipPrefix("(?#")) {
      while (scanner.peekCharacter(0) != END && !scanner.skipPrefix(")")) {
        scanner.skipCharacters(1);
      }
      scanner.skipCharacters(findTokenDistance(0));
    }
    return scanner.peekCharacter(0);
  }

  /** Returns the distance to the first character that the option {@code x} does not ignore. */
  private int findTokenDistance(int minDistance) {
    int distance = minDistance;
    for (boolean inComment = false; ignoresWhitespace; distance++) {
      int code = scanner.peekCharacter(distance);
      inComment = code == '#' || (inComment && code != '\n' && code != END);
      if (!inComment && !characterType.isSpace(code)) {
        break;
      }
    }
    return distance;
  }

  private RegexNode createLiteral(int expected) {
    return new CharacterSet(getClasses().getLiteral(expected));
  }

  private RegexNode createComplement(IntPredicate members) {
    return new CharacterSet(
        (excludesNewline ? members.or(code -> code == '\n') : members).negate());
  }

  private CharacterClasses getClasses() {
    return new CharacterClasses(characterType, ignoresCase);
  }

  private void addAtoms(int count) {
    atomCount += count;
    if (atomCount > MAX_ATOM_COUNT) {
      throw createTooComplex();
    }
  }

  static TrivetException createTooComplex() {
    return new TrivetException(
        SqlState.INVALID_REGULAR_EXPRESSION,
        "regular expression is too complex: the limits are %d nested groups and %d atoms, counting repetitions"
            .formatted(MAX_GROUP_DEPTH, MAX_ATOM_COUNT));
  }
}
