package dev.trivet.sql.binder;

import dev.trivet.catalog.CatalogSnapshot;
import dev.trivet.catalog.Privilege;
import dev.trivet.catalog.Table;
import dev.trivet.catalog.View;
import dev.trivet.columnar.TrivetException;
import dev.trivet.expression.Casts;
import dev.trivet.io.cpu.TimeSlice;
import dev.trivet.plan.Column;
import dev.trivet.plan.Expression;
import dev.trivet.plan.PlanNode;
import dev.trivet.sql.Identifiers;
import dev.trivet.sql.SqlException;
import dev.trivet.sql.SqlLimits;
import dev.trivet.sql.ast.FromItem;
import dev.trivet.sql.ast.SqlExpression;
import dev.trivet.sql.planner.PlanContext;
import dev.trivet.sql.planner.PlanProperties;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What all parts of one statement's binding share. */
final class BindContext {
  private final CatalogSnapshot snapshot;
  private final SessionContext session;
  private final Parameters parameters;
  private final StatementSettings settings;
  private final Typing typing;
  private final PlanContext plans;
  private final Set<Long> relationIds = new HashSet<>();
  private final IdentityHashMap<SqlExpression, Expression> setElements = new IdentityHashMap<>();
  private final WrittenForms writtenForms = new WrittenForms();
  private final ExpressionMatcher matcher;
  private final List<Column> references = new ArrayList<>();
  private final List<RelationUse> relationUses = new ArrayList<>();
  private final List<NameBinding> nameBindings = new ArrayList<>();
  private final List<PrimaryKeyScan> primaryKeyScans = new ArrayList<>();
  private BiFunction<Table, Relation, Relation> tableEditor = (_, relation) -> relation;
  private BiConsumer<FromItem.Aliased, List<Column>> aliasListener = (_, _) -> {};
  private @Nullable View currentView;
  private int nestingDepth;
  private boolean readsCatalog;
  private boolean readsPast;
  private boolean readsRestrictedView;
  private boolean needsVirtualRows = true;

  private final ObjectIdentifiers objectIdentifiers = new ObjectIdentifiers(this);

  BindContext(
      CatalogSnapshot snapshot,
      SessionContext session,
      Parameters parameters,
      boolean guardsSubqueries) {
    plans = new PlanContext(guardsSubqueries);
    matcher = new ExpressionMatcher(plans, writtenForms);
    this.snapshot = snapshot;
    this.session = session;
    this.parameters = parameters;
    this.settings = new StatementSettings(session);
    this.typing =
        new Typing(
            session.getTimeZone(), settings, parameters, writtenForms, plans, objectIdentifiers);
  }

  ObjectIdentifiers getObjectIdentifiers() {
    return objectIdentifiers;
  }

  /** Returns the context for another binding of the same statement. */
  BindContext createRebinding(boolean guardsSubqueries) {
    return new BindContext(snapshot, session, parameters, guardsSubqueries);
  }

  CatalogSnapshot getSnapshot() {
    return snapshot;
  }

  SessionContext getSession() {
    return session;
  }

  /** The text of a view cannot refer to the parameters of the statement that reads it. */
  Parameters getParameters() {
    return currentView == null ? parameters : Parameters.NONE;
  }

  Typing getTyping() {
    return typing;
  }

  PlanContext getPlans() {
    return plans;
  }

  /** Records a read of the relation that needs no {@link RelationUse} of the statement's text. */
  void addReadRelation(long relationId) {
    relationIds.add(relationId);
  }

  /** Returns the tables and views that the statement's own text reads so far. */
  Set<Long> getRelationIds() {
    Set<Long> ids = new HashSet<>(relationIds);
    relationUses.stream()
        .filter(use -> use.reader() == null && use.privilege() != Privilege.INSERT)
        .forEach(use -> ids.add(use.relation().id()));
    return Set.copyOf(ids);
  }

  /** Returns the modifiable list of the references bound so far, also those in views. */
  List<RelationUse> getRelationUses() {
    return relationUses;
  }

  /** Returns the modifiable list of the relation names bound so far, also those in views. */
  List<NameBinding> getNameBindings() {
    return nameBindings;
  }

  /** Returns the modifiable stack of the scans in the FROM clauses that are being bound. */
  List<PrimaryKeyScan> getPrimaryKeyScans() {
    return primaryKeyScans;
  }

  /** Returns the modifiable value of each call that {@link CatalogSetCalls} expanded. */
  IdentityHashMap<SqlExpression, Expression> getSetElements() {
    return setElements;
  }

  NameResolver getResolver() {
    return session.createResolver(snapshot);
  }

  /** Changes the columns that names can refer to in each table, without changing its scan. */
  void setTableEditor(BiFunction<Table, Relation, Relation> editor) {
    tableEditor = editor;
  }

  Relation editTable(Table table, Relation relation) {
    return tableEditor.apply(table, relation);
  }

  /** {@code listener} gets each FROM item that has an alias, and the item's columns. */
  void setAliasListener(BiConsumer<FromItem.Aliased, List<Column>> listener) {
    aliasListener = listener;
  }

  void reportAlias(FromItem.Aliased item, List<Column> columns) {
    aliasListener.accept(item, columns);
  }

  WrittenForms getWrittenForms() {
    return writtenForms;
  }

  ExpressionMatcher getMatcher() {
    return matcher;
  }

  /** Records that the text names {@code column} or calls its aggregate, and returns it. */
  Column addReference(Column column) {
    references.add(column);
    if (!typing.getBarriers().containsColumn(column)) {
      getSettingAccesses().addReference(column);
    }
    return column;
  }

  int getReferenceCount() {
    return references.size();
  }

  /**
   * Returns the references from {@code startIndex} on, also those in subqueries and folded
   * operands.
   */
  List<Column> getReferencesFrom(int startIndex) {
    return List.copyOf(references.subList(startIndex, references.size()));
  }

  /** Forgets the references to the columns of {@code namespace} from {@code startIndex} on. */
  void removeReferencesFrom(int startIndex, Namespace namespace) {
    references
        .subList(startIndex, references.size())
        .removeIf(column -> namespace.findName(column).isPresent());
  }

  /** Returns the innermost view whose text is being bound. */
  Optional<View> findCurrentView() {
    return Optional.ofNullable(currentView);
  }

  <T> T bindInView(View view, Supplier<T> step) {
    View enclosing = currentView;
    currentView = view;
    try {
      String zoneId = view.timeZone();
      return Casts.parseLiteralsIn(
          zoneId == null ? session.getTimeZone() : ZoneId.of(zoneId),
          // The release that stored no zone truncated no name either.
          () -> Identifiers.readText(zoneId == null, step));
    } catch (TrivetException error) {
      if (enclosing != null || !error.getSqlState().isCausedByStatementText()) {
        throw error;
      }
      // The error's position is in the view's text, which the client did not send.
      throw new SqlException(
          error.getSqlState(), "%s (in view \"%s\")".formatted(error.getMessage(), view.name()), 0);
    } finally {
      currentView = enclosing;
    }
  }

  /** Binds text that is no part of the current view, such as the body of a catalog function. */
  <T> T bindOutsideView(Supplier<T> step) {
    View enclosing = currentView;
    currentView = null;
    try {
      return step.get();
    } finally {
      currentView = enclosing;
    }
  }

  StatementSettings getSettings() {
    return settings;
  }

  SettingAccesses getSettingAccesses() {
    return settings.getAccesses();
  }

  boolean needsVirtualRows() {
    return needsVirtualRows;
  }

  /** Binds system tables as empty, for a plan that never runs. Their rows describe each view. */
  void omitVirtualRows() {
    needsVirtualRows = false;
  }

  boolean isPastRead() {
    return readsPast;
  }

  void markPastRead() {
    readsPast = true;
    session.markUnversionedRead();
  }

  /** See {@link RestrictedViews}. */
  boolean isRestrictedRead() {
    return readsRestrictedView;
  }

  void markRestrictedRead() {
    readsRestrictedView = true;
  }

  boolean isCatalogRead() {
    return readsCatalog;
  }

  void markCatalogRead() {
    readsCatalog = true;
  }

  /** Returns whether this is a query of {@code pg_catalog} in which {@code plan} has no row. */
  boolean isEmptyCatalogPlan(PlanNode plan) {
    return readsCatalog && PlanProperties.isEmpty(plan);
  }

  /** Runs {@code step} one nesting level deeper. The parser cannot see the depth that views add. */
  <T> T bindNested(int position, Supplier<T> step) {
    SqlLimits.checkNestingDepth(++nestingDepth, position);
    TimeSlice.checkpoint();
    try {
      return step.get();
    } finally {
      nestingDepth--;
    }
  }
}
