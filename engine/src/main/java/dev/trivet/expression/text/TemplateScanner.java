package dev.trivet.expression.text;

import dev.trivet.io.cpu.TimeSlice;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.regex.MatchResult;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The quoting rules that date templates and number templates share. */
final class TemplateScanner {
  private TemplateScanner() {}

  /** {@code addLiteral} gets each literal character, and whether it is in double quotes. */
  static void scanTemplate(
      String template,
      Pattern keywords,
      Consumer<MatchResult> addKeyword,
      BiConsumer<String, Boolean> addLiteral) {
    Matcher keyword = keywords.matcher(template);
    boolean isQuoted = false;
    int offset = 0;
    while (offset < template.length()) {
      TimeSlice.checkpoint();
      if (template.charAt(offset) == '"') {
        isQuoted = !isQuoted;
        offset++;
      } else if (!isQuoted && keyword.region(offset, template.length()).lookingAt()) {
        addKeyword.accept(keyword);
        offset = keyword.end();
      } else {
        if (template.startsWith(isQuoted ? "\\" : "\\\"", offset)
            && offset + 1 < template.length()) {
          offset++;
        }
        String literal = Character.toString(template.codePointAt(offset));
        addLiteral.accept(literal, isQuoted);
        offset += literal.length();
      }
    }
  }
}
