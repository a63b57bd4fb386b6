package dev.trivet.expression;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.trivet.columnar.SqlState;
import dev.trivet.columnar.TrivetException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Stream;

/** Compiles PostgreSQL's regular expressions with RE2, which matches in linear time. */
final class RegularExpressions {
  private static final int MAX_GROUP_DEPTH = 50;
  private static final int MAX_EXPANDED_LENGTH = 2000;
  private static final int MAX_SHALLOW_LENGTH = 200;
  private static final int LARGE_STACK_BYTES = 16 << 20;

  /** An escape, a bracket expression, a bound with its larger count, or any other character. */
  private static final Pattern TOKEN =
      Pattern.compile("\\\\.|\\[\\^?]?[^]]*]|\\{(?:\\d*,)?(\\d{1,9}),?}|.", Pattern.DOTALL);

  private RegularExpressions() {}

  /** Compiles a POSIX expression. {@code flags} are those of {@code regexp_replace}. */
  static Pattern compile(String expression, String flags) {
    // POSIX prefers the longest match, unless the expression has a non-greedy quantifier.
    boolean isLazy = Stream.of("*?", "+?", "??", "}?").anyMatch(expression::contains);
    int options = Pattern.DOTALL | (isLazy ? 0 : Pattern.LONGEST_MATCH);
    for (int index = 0; index < flags.length(); index++) {
      char flag = flags.charAt(index);
      options =
          switch (flag) {
            case 'g' -> options;
            case 'i' -> options | Pattern.CASE_INSENSITIVE;
            case 'c' -> options & ~Pattern.CASE_INSENSITIVE;
            case 'm', 'n' -> (options & ~Pattern.DOTALL) | Pattern.MULTILINE;
            case 's' -> (options & ~Pattern.MULTILINE) | Pattern.DOTALL;
            default ->
                throw Errors.createInvalidParameter(
                    "invalid regular expression option: \"" + flag + "\"");
          };
    }
    long atomCount = checkComplexity(expression);
    try {
      String translated = translateEscapes(expression);
      return atomCount <= MAX_SHALLOW_LENGTH
          ? Pattern.compile(translated, options)
          : compileOnLargeStack(translated, options);
    } catch (PatternSyntaxException exception) {
      throw new TrivetException(
          SqlState.INVALID_REGULAR_EXPRESSION,
          "invalid regular expression: "
              + exception.getDescription()
              + ": "
              + exception.getPattern(),
          exception);
    }
  }

  /** Compiles the pattern of SIMILAR TO, which must match the whole text. */
  static Pattern compileSimilar(String pattern, String escape) {
    int escapeCharacter = LikePattern.parseEscape(escape);
    StringBuilder expression = new StringBuilder("^(?:");
    boolean escaped = false;
    boolean inClass = false;
    for (int codePoint : pattern.codePoints().toArray()) {
      String character = Character.toString(codePoint);
      if (escaped) {
        expression.append(codePoint < 0x80 ? "\\" : "").append(character);
      } else if (codePoint != escapeCharacter) {
        expression.append(inClass && codePoint != '\\' ? character : translateSimilar(character));
        inClass = codePoint == '[' || (inClass && codePoint != ']');
      }
      escaped = !escaped && codePoint == escapeCharacter;
    }
    return compile(expression.append(")$").toString(), "");
  }

  /** RE2/J's compiler recurses twice per atom, in frames whose size depends on the JIT tier. */
  private static Pattern compileOnLargeStack(String expression, int options) {
    try {
      return CompletableFuture.supplyAsync(
              () -> Pattern.compile(expression, options),
              Thread.ofPlatform().stackSize(LARGE_STACK_BYTES)::start)
          .join();
    } catch (CompletionException exception) {
      throw exception.getCause() instanceof RuntimeException cause ? cause : exception;
    }
  }

  /**
   * Returns the atom count. RE2/J unrolls bounds and recurses over the result, without a limit of
   * its own.
   */
  private static long checkComplexity(String expression) {
    long[] groupStarts = new long[MAX_GROUP_DEPTH + 1];
    int depth = 0;
    long length = 0;
    long atomLength = 0;
    Matcher token = TOKEN.matcher(expression);
    while (token.find()) {
      if (token.group(1) != null) {
        long added = atomLength * Math.max(0, Long.parseLong(token.group(1)) - 1);
        length += added;
        atomLength += added;
      } else if (token.group().equals("(")) {
        groupStarts[depth++] = length;
      } else if (token.group().equals(")") && depth > 0) {
        atomLength = ++length - groupStarts[--depth];
      } else {
        atomLength = 1;
        length++;
      }
      if (depth > MAX_GROUP_DEPTH || length > MAX_EXPANDED_LENGTH) {
        throw new TrivetException(
            SqlState.INVALID_REGULAR_EXPRESSION,
            "regular expression is too complex: the limits are %d nested groups and %d atoms, counting repetitions"
                .formatted(MAX_GROUP_DEPTH, MAX_EXPANDED_LENGTH));
      }
    }
    return length;
  }

  private static String translateSimilar(String character) {
    return switch (character) {
      case "%" -> ".*";
      case "_" -> ".";
      case ".", "^", "$", "\\" -> "\\" + character;
      default -> character;
    };
  }

  /** Rewrites the escapes that mean something else to RE2, and refuses those that it lacks. */
  private static String translateEscapes(String expression) {
    if (Stream.of("(?=", "(?!", "(?<=", "(?<!").anyMatch(expression::contains)) {
      throw Errors.createUnsupported("a lookaround constraint in a regular expression");
    }
    StringBuilder result = new StringBuilder();
    int index = 0;
    while (index < expression.length()) {
      char character = expression.charAt(index++);
      if (character != '\\' || index == expression.length()) {
        result.append(character);
        continue;
      }
      char escaped = expression.charAt(index++);
      if (escaped == 'm' || escaped == 'M' || (escaped >= '1' && escaped <= '9')) {
        throw Errors.createUnsupported("the regular expression escape \\" + escaped);
      }
      result.append(
          switch (escaped) {
            case 'y' -> "\\b";
            case 'Y' -> "\\B";
            case 'Z' -> "\\z";
            case 'b' -> "\\x08";
            case 'B' -> "\\\\";
            default -> "\\" + escaped;
          });
    }
    return result.toString();
  }
}
