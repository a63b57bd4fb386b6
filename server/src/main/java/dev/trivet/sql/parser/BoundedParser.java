package dev.trivet.sql.parser;

import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.sql.SqlLimits;
import java.util.Arrays;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.TokenStream;
import org.antlr.v4.runtime.atn.ParserATNSimulator;
import org.antlr.v4.runtime.atn.PredictionContextCache;
import org.antlr.v4.runtime.dfa.DFA;

/** The generated parser, with bounds on its recursion and on its shared prediction cache. */
final class BoundedParser extends PostgresParser {
  /** One level of parentheses or subquery enters at most this many rules. */
  private static final int RULES_PER_LEVEL = 8;

  /** Everyday statements need a few thousand contexts, and only unusual lookahead adds more. */
  private static final int MAX_CACHED_CONTEXT_COUNT = 100_000;

  private static volatile PredictionCache cache = PredictionCache.create();

  private int ruleDepth;

  BoundedParser(TokenStream tokens) {
    super(tokens);
    if (cache.contexts().size() > MAX_CACHED_CONTEXT_COUNT) {
      resetCache();
    }
    PredictionCache current = cache;
    setInterpreter(new ParserATNSimulator(this, _ATN, current.automata(), current.contexts()));
  }

  @Override
  public void enterRule(ParserRuleContext context, int state, int ruleIndex) {
    increaseDepth();
    super.enterRule(context, state, ruleIndex);
  }

  @Override
  public void enterRecursionRule(
      ParserRuleContext context, int state, int ruleIndex, int precedence) {
    increaseDepth();
    super.enterRecursionRule(context, state, ruleIndex, precedence);
  }

  @Override
  public void exitRule() {
    ruleDepth--;
    super.exitRule();
  }

  @Override
  public void unrollRecursionContexts(ParserRuleContext parent) {
    ruleDepth--;
    super.unrollRecursionContexts(parent);
  }

  private void increaseDepth() {
    SqlLimits.checkNestingDepth(
        ++ruleDepth / RULES_PER_LEVEL, Tokens.getPosition(getCurrentToken()));
    TimeSlice.checkpoint();
  }

  private static void resetCache() {
    cache = PredictionCache.create();
  }

  private record PredictionCache(DFA[] automata, PredictionContextCache contexts) {
    static PredictionCache create() {
      DFA[] automata = new DFA[_ATN.getNumberOfDecisions()];
      Arrays.setAll(automata, decision -> new DFA(_ATN.getDecisionState(decision), decision));
      return new PredictionCache(automata, new PredictionContextCache());
    }
  }
}
