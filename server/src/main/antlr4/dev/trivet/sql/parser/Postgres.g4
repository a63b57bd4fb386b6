// The part of PostgreSQL's syntax that Trivet implements, with PostgreSQL's precedence and keyword
// classes. UnsupportedSyntax names the features that are absent here.
grammar Postgres;

options { caseInsensitive = true; }

// Statements

script: statement? (';' statement?)* EOF;

statement
  : query                                                                         #selectStatement
  | 'insert' 'into' qualifiedName ('as' alias=identifier)?
    (nameList? query | 'default' 'values') onConflict?                            #insert
  | 'create' temporary? 'table' ifNotExists? qualifiedName
    '(' tableElement (',' tableElement)* ')' onCommit? placement                  #createTable
  | 'create' temporary? 'table' ifNotExists? qualifiedName nameList? onCommit?
    before=placement 'as' query ('with' noData='no'? 'data')? after=placement     #createTableAs
  | 'create' ('or' replace='replace')? temporary? 'view' qualifiedName nameList?
    'as' query                                                                    #createView
  | 'create' 'materialized' 'view' ifNotExists? qualifiedName nameList?
    before=placement 'as' query ('with' noData='no'? 'data')? after=placement     #createMaterialized
  | 'refresh' 'materialized' 'view' concurrently='concurrently'? qualifiedName
    ('with' noData='no'? 'data')?                                                 #refresh
  | 'alter' 'materialized' 'view' ifExists? qualifiedName renaming                #alterTable
  | 'create' 'schema' ifNotExists?
    (identifier | identifier? 'authorization' roleName)                           #createSchema
  | 'alter' 'schema' oldName=identifier 'rename' 'to' newName=identifier          #renameSchema
  | 'drop' 'schema' ifExists? identifier (',' identifier)*
    (cascade='cascade' | 'restrict')?                                             #dropSchema
  | 'alter' ('materialized'? kind='view' | 'table') ifExists? 'only'? qualifiedName
    'set' 'schema' identifier                                                     #moveRelation
  | 'create' 'index' 'concurrently'? ifNotExists? identifier? 'on' 'only'? qualifiedName
    ('using' identifier)? '(' indexItem (',' indexItem)* ')' ('include' nameList)?
    ('nulls' 'not'? 'distinct')? ('with' indexOptions)? ('tablespace' identifier)?
    ('where' expression)?                                                         #createIndex
  | 'alter' 'table' ifExists? 'only'? qualifiedName
    (renaming | alteration (',' alteration)*)                                     #alterTable
  | 'alter' 'view' ifExists? qualifiedName 'rename' 'to' identifier               #renameView
  | 'drop' ('materialized'? kind='view' | 'table') ifExists? qualifiedNames
    (cascade='cascade' | 'restrict')?                                             #dropRelation
  | 'undrop' 'table' qualifiedName                                                #undropTable
  | 'alter' 'system' ('reset' settingName
      | 'set' settingName ('to' | '=') ('default' | optionValue))                     #alterSystem
  | 'truncate' 'table'? qualifiedNames (('restart' | 'continue') 'identity')?
    ('cascade' | 'restrict')?                                                     #truncate
  | ('analyze' | vacuum='vacuum' 'full'? 'analyze'?) optionList? 'verbose'?
    qualifiedNames?                                                               #analyze
  | 'copy' qualifiedName nameList? 'from' ('stdin' | file=string) copyOptions     #copyFrom
  | 'copy' (qualifiedName nameList? | '(' query ')')
    'to' ('stdout' | file=string) copyOptions                                     #copyTo
  | 'explain' (optionList | analyze='analyze'? 'verbose'?) statement              #explain
  | sessionStatement                                                              #session
  | accessStatement                                                               #access
  ;

sessionStatement
  : ('begin' transactionWord? | 'start' 'transaction') transactionModes?          #begin
  | ('commit' | 'end') transactionWord?                                           #commit
  | ('rollback' | 'abort') transactionWord? ('to' 'savepoint'? identifier)?       #rollback
  | 'savepoint' identifier                                                        #savepoint
  | 'release' 'savepoint'? identifier                                             #release
  | 'set' (session='session' 'characteristics' 'as')? 'transaction'
    transactionModes                                                              #setTransaction
  | 'set' (local='local' | 'session')? (settingName ('to' | '=') | specialSetting)
    ('default' | optionValue (',' optionValue)*)                                  #set
  | 'reset' ('all' | specialSetting | settingName)                                #reset
  | 'show' ('all' | specialSetting | settingName)                                 #show
  | 'discard' label                                                               #discard
  | 'prepare' identifier ('(' typeName (',' typeName)* ')')? 'as' statement       #prepare
  | 'execute' identifier ('(' expressions ')')?                                   #execute
  | 'deallocate' 'prepare'? ('all' | identifier)                                  #deallocate
  | 'call' qualifiedName '(' expressions? ')'                                     #call
  | 'unlisten' ('*' | identifier)                                                 #unlisten
  | 'declare' identifier (binary='binary' | 'insensitive' | 'no' 'scroll')* 'cursor'
    ((hold='with' | 'without') 'hold')? 'for' query                               #declare
  | (move='move' | 'fetch') ('next' | 'forward')? (NUMBER | all='all')?
    ('from' | 'in')? identifier                                                   #fetch
  | 'close' ('all' | identifier)                                                  #close
  ;

accessStatement
  : 'create' kind=('user' | 'role' | 'group') identifier 'with'?
    (userOption | membershipOption)*                                              #createUser
  | 'alter' ('user' | 'role') roleName 'with'? userOption*                        #alterUser
  | 'alter' ('user' | 'role') roleName
    ( 'set' (settingName ('to' | '=') | specialSetting) ('default' | optionValue (',' optionValue)*)
    | 'reset' ('all' | specialSetting | settingName) )                            #alterRoleSetting
  | 'drop' ('user' | 'role' | 'group') ifExists? identifier (',' identifier)*     #dropUser
  | 'grant' privileges 'on' grantTarget grantees                                  #grant
  | 'revoke' grantOption? privileges 'on' grantTarget revokees                    #grant
  | 'grant' roles=roleNames 'to' members=roleNames
    ('with' admin='admin' 'option')?                                              #grantRole
  | revoke='revoke' (admin='admin' 'option' 'for')? roles=roleNames
    'from' members=roleNames ('cascade' | 'restrict')?                            #grantRole
  | 'alter' 'default' 'privileges' defaultScope*
    ( 'grant' privileges 'on' kind=('tables' | 'schemas') grantees
    | 'revoke' grantOption? privileges 'on' kind=('tables' | 'schemas') revokees
    )                                                                             #alterDefaults
  | 'alter' ( (kind='table' | 'materialized'? kind='view') ifExists? 'only'?
            | kind=('schema' | 'database') )
    qualifiedName 'owner' 'to' roleName                                           #alterOwner
  | 'reassign' 'owned' 'by' roleNames 'to' roleName                               #reassignOwned
  | 'drop' 'owned' 'by' roleNames (cascade='cascade' | 'restrict')?               #dropOwned
  | 'comment' 'on'
    ('materialized'? kind='view' | kind=('table' | 'column' | 'schema' | 'database' | 'role'))
    qualifiedName 'is' (string | 'null')                                          #comment
  ;

privileges: 'all' 'privileges'? | privilege (',' privilege)*;
privilege: ('select' | 'create' | 'references' | identifier) nameList?;

grantTarget
  : all='all' 'tables' 'in' kind='schema' qualifiedNames
  | kind=('table' | 'schema' | 'database')? qualifiedNames
  ;

grantOption: 'grant' 'option' 'for';
grantees: 'to' 'group'? roleNames (withOption='with' 'grant' 'option')?;
revokees: 'from' 'group'? roleNames (cascade='cascade' | 'restrict')?;
defaultScope: 'for' ('role' | 'user') roleNames | 'in' 'schema' identifier (',' identifier)*;
membershipOption: (in='in' ('role' | 'group') | 'role' | 'user' | admin='admin') roleNames;
roleNames: roleName (',' roleName)*;
roleName: identifier | 'current_user' | 'current_role' | session='session_user';

temporary: ('global' | 'local')? ('temp' | 'temporary');
onCommit: 'on' 'commit' ('preserve' 'rows' | delete='delete' 'rows' | drop='drop');
ifExists: 'if' 'exists';
ifNotExists: 'if' 'not' 'exists';
columnDefinition: identifier typeName (('constraint' identifier)? columnOption | columnConstraint | collation)*;
columnOption: not='not'? 'null' | 'default' expression;
tableElement: columnDefinition | tableConstraint | 'like' qualifiedName likeOption*;
indexItem
  : expression (operatorClass=qualifiedName indexOptions?)? ('asc' | 'desc')?
    ('nulls' ('first' | 'last'))?
  ;
indexOptions: '(' label ('=' optionValue)? (',' label ('=' optionValue)?)* ')';
likeOption: (including='including' | 'excluding') label;
columnConstraint: ('constraint' identifier)? (uniqueKey | check | reference) constraintOption*;

tableConstraint
  : ('constraint' identifier)?
    (uniqueKey nameList | check | 'foreign' 'key' nameList reference) constraintOption*
  ;

uniqueKey: isPrimary='primary' 'key' | 'unique' ('nulls' not='not'? 'distinct')?;
check: 'check' '(' expression ')' ('no' 'inherit')?;

reference: 'references' qualifiedName nameList? ('match' (full='full' | 'simple'))? keyTrigger*;
keyTrigger: 'on' (delete='delete' | 'update') keyAction;
keyAction: 'no' 'action' | 'restrict' | 'cascade' | 'set' ('null' | 'default');
constraintOption: 'not'? ('deferrable' | 'enforced') | 'initially' ('deferred' | 'immediate') | 'not' 'valid';

renaming
  : 'rename' (('column' | constraint='constraint')? oldName=identifier)? 'to' newName=identifier
  ;

alteration
  : 'add' 'column'? ifNotExists? columnDefinition                                 #addColumn
  | 'drop' ('column' | constraint='constraint')? ifExists? identifier
    (cascade='cascade' | 'restrict')?                                             #dropElement
  | 'add' tableConstraint                                                         #addConstraint
  | ('validate' 'constraint' identifier
      | 'alter' 'constraint' identifier not='not'? 'enforced')                    #setEnforced
  | 'alter' 'column'? identifier ('set' 'default' expression | 'drop' 'default')  #setDefault
  | 'alter' 'column'? identifier (set='set' | 'drop') 'not' 'null'                #setNotNull
  | 'alter' 'column'? identifier ('set' 'data')? 'type' typeName collation?
    ('using' expression)?                                                         #setType
  | 'set' distribution                                                            #setDistribution
  ;

rowChange
  : ( 'delete' 'from' changedTable ('using' fromItem (',' fromItem)*)?
    | 'update' changedTable 'set' assignment (',' assignment)* ('from' fromItem (',' fromItem)*)?
    ) ('where' where=expression)?
  | 'merge' 'into' changedTable 'using' fromItem 'on' on=expression mergeClause+
  ;

onConflict
  : 'on' 'conflict'
    ('(' indexItem (',' indexItem)* ')' ('where' indexCondition=expression)? | 'on' 'constraint' identifier)?
    'do' ('nothing' | 'update' 'set' assignment (',' assignment)* ('where' where=expression)?)
  ;

mergeClause
  : 'when' matched='matched' ('and' condition=expression)? 'then'
    ('update' 'set' assignment (',' assignment)* | delete='delete' | 'do' 'nothing')
  | 'when' 'not' 'matched' ('and' condition=expression)? 'then' (mergeInsert | 'do' 'nothing')
  ;

mergeInsert: 'insert' (nameList? 'values' '(' expression (',' expression)* ')' | 'default' 'values');
changedTable: 'only'? qualifiedName ('as'? identifier)?;
assignment: (identifier | nameList) '=' expression;

placement: distribution? ('sorted' 'by' '(' sortColumn=identifier ')')?;
distribution: 'distributed' ('by' nameList | replicated='replicated' | random='randomly');

copyOptions: 'with'? (optionList | legacyCopyOption*);

legacyCopyOption
  : format=('csv' | 'binary')
  | name=('header' | 'freeze')
  | name=('delimiter' | 'null' | 'quote' | 'escape' | 'encoding') 'as'? string
  | 'force' (name='quote' | not='not'? name='null') ('*' | identifier (',' identifier)*)
  ;

optionList: '(' option (',' option)* ')';
option: label (optionValue | star='*' | nameList)?;
optionValue: string | ('+' | '-')? NUMBER | identifier | typeFunctionKeyword | 'true' | 'false' | 'on';
settingName: identifier ('.' label)*;

specialSetting
  : 'time' 'zone' | 'names' | 'schema' | 'role' | 'session' 'authorization'
  | 'transaction' 'isolation' 'level'
  ;

transactionWord: 'work' | 'transaction';
transactionModes: transactionMode (','? transactionMode)*;
transactionMode: 'isolation' 'level' isolationLevel | accessMode | 'not'? 'deferrable';
isolationLevel: 'serializable' | 'repeatable' 'read' | 'read' ('committed' | 'uncommitted');
accessMode: 'read' (only='only' | 'write');
userOption: 'encrypted'? 'password' string | accessMode | 'granted' 'only' | IDENTIFIER;

// Queries

// A rowChange is here so that no prediction has to look past a WITH clause.
query
  : withClause?
    ( queryTerm (setOperator queryTerm)* orderBy?
      (limitClause offsetClause? | offsetClause limitClause?)?
    | rowChange
    )
  ;

withClause: 'with' recursive='recursive'? commonTable (',' commonTable)*;
commonTable: identifier nameList? 'as' (not='not'? materialized='materialized')? '(' query ')';
setOperator: ('union' | 'except') quantifier?;
intersectOperator: 'intersect' quantifier?;
quantifier: all='all' | 'distinct';
queryTerm: queryPrimary (intersectOperator queryPrimary)*;

queryPrimary
  : selectBlock
  | 'values' valueRow (',' valueRow)*
  | 'table' qualifiedName
  | '(' query ')'
  ;

valueRow: '(' expressions ')';

selectBlock
  : 'select' ('all' | distinct='distinct' ('on' '(' distinctOn=expressions ')')?)?
    (selectItem (',' selectItem)*)?
    ('from' fromItem (',' fromItem)*)?
    ('where' where=expression)?
    ('group' 'by' quantifier? groupingElement (',' groupingElement)*)?
    ('having' having=expression)?
    ('window' namedWindow (',' namedWindow)*)?
  ;

selectItem: '*' | expression ('as' label | identifier)?;
orderBy: 'order' 'by' orderItem (',' orderItem)*;
orderItem: expression ('asc' | descending='desc')? ('nulls' (first='first' | last='last'))?;
offsetClause: 'offset' expression ('row' | 'rows')?;

limitClause
  : 'limit' (all='all' | expression)
  | 'fetch' ('first' | 'next') expression? ('row' | 'rows') ('only' | 'with' ties='ties')
  ;

groupingElement
  : (rollup='rollup' | 'cube') '(' expressions ')'
  | 'grouping' 'sets' '(' groupingElement (',' groupingElement)* ')'
  | '(' ')'
  | expression
  ;

namedWindow: identifier 'as' window;

window
  : '(' identifier? ('partition' 'by' expressions)? orderBy?
    (unit=('rows' | 'range' | 'groups') ('between' frameBound 'and')? frameBound)? ')'
  ;

frameBound: 'current' 'row' | ('unbounded' | value) direction=('preceding' | 'following');

fromItem: tablePrimary joinClause*;

joinClause
  : (natural='natural' joinType? | 'cross') 'join' tablePrimary
  | joinType? 'join' fromItem ('on' expression | 'using' nameList)
  ;

joinType: 'inner' | ('left' | 'right' | 'full') 'outer'?;

tablePrimary
  : ( 'only'? qualifiedName ('for' 'system_time' 'as' 'of' time=value)?
      | lateral='lateral'? '(' query ')'
    | 'lateral'? functionCall ('with' ordinality='ordinality')?
    | '(' fromItem ')'
    ) ('as'? identifier nameList?)? sampleClause?
  ;

sampleClause: 'tablesample' identifier '(' expressions ')' ('repeatable' '(' seed=expression ')')?;

// Expressions, tightest operator first

expressions: expression (',' expression)*;

expression
  : value predicate?                                                              #predicated
  | expression comparisonOperator quantifiedSource                                #quantifiedComparison
  | expression comparisonOperator expression                                      #comparison
  | expression 'is' not='not'? 'distinct' 'from' expression                       #distinctTest
  | expression ('is' not='not'? test=('null' | 'true' | 'false' | 'unknown')
                | 'isnull' | not='notnull')                                       #isTest
  | 'not' expression                                                              #negation
  | expression connective='and' expression                                        #logical
  | expression connective='or' expression                                         #logical
  ;

predicate
  : not='not'? 'between' (symmetric='symmetric' | 'asymmetric')? value 'and' value  #between
  | not='not'? 'in' '(' (query | expressions) ')'                                   #in
  | not='not'? kind=('like' | 'ilike' | 'similar') 'to'?
    (quantifiedSource | pattern=value ('escape' escape=value)?)                     #like
  ;

comparisonOperator: '=' | '<>' | '!=' | '<' | '<=' | '>' | '>=';
quantifiedSource: ('any' | 'some' | all='all') '(' (query | expression) ')';

value
  : primary                                                                       #primaryValue
  | value '[' expression ']'                                                      #subscript
  | value '::' typeName                                                           #postfixCast
  | sign=('+' | '-') value                                                        #signed
  | value collation                                                               #collated
  | value 'at' 'time' 'zone' value                                                #atTimeZone
  | value symbol='^' value                                                        #arithmetic
  | value symbol=('*' | '/' | '%') value                                          #arithmetic
  | value symbol=('+' | '-') value                                                #arithmetic
  | value operator quantifiedSource                                               #quantifiedOperation
  | OPERATOR value                                                                #prefixOperation
  | value operator value                                                          #binaryOperation
  ;

operator: OPERATOR | 'operator' '(' (identifier '.')? operatorSymbol ')';
operatorSymbol: OPERATOR | comparisonOperator | '+' | '-' | '*' | '/' | '%' | '^';
collation: 'collate' (identifier '.')? name=label;

primary
  : NUMBER                                                                        #number
  | string                                                                        #stringLiteral
  | ('true' | 'false')                                                            #booleanLiteral
  | 'null'                                                                        #nullLiteral
  | 'default'                                                                     #defaultValue
  | PARAMETER                                                                     #parameter
  | 'interval' string intervalQualifier?                                          #intervalLiteral
  | baseType string                                                               #typedLiteral
  | '(' query ')'                                                                 #subquery
  | '(' expressions ')' ('.' field=label)?                                        #parenthesized
  | 'row' '(' expressions ')'                                                     #row
  | 'exists' '(' query ')'                                                        #exists
  | 'array' ('[' expressions? ']' | '(' query ')')                                #array
  | 'case' operand=expression? ('when' conditions+=expression 'then' results+=expression)+
    ('else' otherwise=expression)? 'end'                                          #case
  | 'cast' '(' expression 'as' typeName ')'                                       #cast
  | specialCall                                                                   #special
  | functionCall ('within' 'group' '(' orderBy ')')?
    ('filter' '(' 'where' expression ')')? ('over' (identifier | window))?        #function
  | identifier ('.' label)* ('.' star='*')?                                       #columnName
  ;

specialCall
  : 'extract' '(' (label | string) 'from' expression ')'                          #extract
  | 'position' '(' value 'in' value ')'                                           #position
  | 'substring' '(' value 'similar' value 'escape' value ')'                      #similarSubstring
  | 'substring' '(' expressions
    ( ('from' from=expression)? ('for' length=expression)?
    | 'for' length=expression 'from' from=expression ) ')'                        #substring
  | 'overlay' '(' expression
    ('placing' expression 'from' expression ('for' expression)? | (',' expression)*) ')'  #overlay
  | 'trim' '(' side=('both' | 'leading' | 'trailing')?
    (first=expressions ('from' source=expression)? | 'from' first=expressions) ')'  #trim
  | 'grouping' '(' expressions ')'                                                #grouping
  | ( 'current_date' | 'current_timestamp' | 'localtimestamp' | 'current_time' | 'localtime'
    | 'current_user' | 'current_role' | 'session_user' | 'user' | 'current_catalog'
    | 'current_schema' ) ('(' NUMBER? ')')?                                       #sessionValue
  ;

functionCall
  : (schema=identifier '.' label | functionName)
    '(' (star='*' | quantifier? expressions orderBy?)? ')'
  ;

typeName: baseType (array='[' NUMBER? ']' | array='array')*;

baseType
  : 'double' 'precision'?                                                         #doubleType
  | ('character' | 'char') varying='varying'? typeModifiers?                      #characterType
  | name=('timestamp' | 'time') typeModifiers?
    ((withZone='with' | 'without') 'time' 'zone')?                                #timeType
  | 'interval' ('(' NUMBER ')' | intervalQualifier)?                              #intervalType
  | (identifier '.' label | functionName) typeModifiers?                          #namedType
  ;

typeModifiers: '(' NUMBER (',' NUMBER)* ')';

intervalQualifier
  : (first=('day' | 'hour' | 'minute') 'to')? last='second' ('(' NUMBER ')')?
  | (first=('day' | 'hour') 'to')? last='minute'
  | (first='day' 'to')? last='hour'
  | (first='year' 'to')? last='month'
  | last=('year' | 'day')
  ;

string: STRING | ESCAPE_STRING | DOLLAR_STRING;

// Names

wholeName: qualifiedName EOF;
qualifiedNames: qualifiedName (',' qualifiedName)*;
qualifiedName: identifier ('.' label)*;
nameList: '(' identifier (',' identifier)* ')';
identifier: IDENTIFIER | QUOTED_IDENTIFIER | unreservedKeyword | columnKeyword;
functionName: IDENTIFIER | QUOTED_IDENTIFIER | unreservedKeyword | 'left' | 'right';
label: identifier | typeFunctionKeyword | reservedKeyword;

unreservedKeyword
  : 'add' | 'column' | 'delete' | 'excluding' | 'including' | 'rename' | 'update'
  | 'abort' | 'alter' | 'at' | 'begin' | 'by' | 'call' | 'cascade' | 'characteristics' | 'close'
  | 'commit' | 'committed' | 'continue' | 'copy' | 'csv' | 'cube' | 'current' | 'cursor' | 'data'
  | 'day' | 'deallocate' | 'declare' | 'delimiter' | 'discard' | 'distributed' | 'drop'
  | 'encoding' | 'encrypted' | 'escape' | 'execute' | 'explain' | 'filter' | 'first' | 'following'
  | 'force' | 'forward' | 'groups' | 'header' | 'hold' | 'hour' | 'identity' | 'if' | 'index'
  | 'insensitive' | 'insert' | 'isolation' | 'last' | 'level' | 'local' | 'materialized'
  | 'minute' | 'month' | 'move' | 'names' | 'next' | 'no' | 'nulls' | 'operator' | 'ordinality'
  | 'over' | 'partition' | 'password' | 'preceding' | 'prepare' | 'quote' | 'randomly' | 'range'
  | 'read' | 'release' | 'repeatable' | 'replace' | 'replicated' | 'reset' | 'restart'
  | 'restrict' | 'role' | 'rollback' | 'rollup' | 'rows' | 'savepoint' | 'schema' | 'scroll'
  | 'second' | 'serializable' | 'session' | 'set' | 'sets' | 'show' | 'sorted' | 'start' | 'stdin'
  | 'stdout' | 'ties' | 'transaction' | 'truncate' | 'unbounded' | 'uncommitted' | 'unknown'
  | 'unlisten' | 'vacuum' | 'varying' | 'view' | 'within' | 'without' | 'work' | 'write' | 'year'
  | 'zone'
  | 'admin' | 'comment' | 'database' | 'grant' | 'granted' | 'option' | 'owned' | 'owner'
  | 'privileges' | 'reassign' | 'revoke' | 'schemas' | 'tables'
  | 'concurrently' | 'inherit' | 'recursive' | 'refresh' | 'validate'
  | 'global' | 'preserve' | 'temp' | 'temporary'
  | 'of' | 'system' | 'system_time' | 'undrop'
  | 'conflict' | 'do' | 'matched' | 'merge' | 'nothing'
  | 'action' | 'deferred' | 'enforced' | 'immediate' | 'initially' | 'key' | 'match' | 'simple'
  | 'type' | 'valid'
  | 'include' | 'tablespace'
  ;

// Valid as the name of a column, but not of a function or a type.
columnKeyword
  : 'char' | 'character' | 'double' | 'exists' | 'extract' | 'grouping' | 'interval' | 'overlay'
  | 'position' | 'precision' | 'row' | 'substring' | 'time' | 'timestamp' | 'trim' | 'values'
  ;

typeFunctionKeyword
  : 'authorization' | 'between' | 'binary' | 'cross' | 'freeze' | 'full' | 'ilike' | 'inner' | 'is'
  | 'isnull' | 'join' | 'left' | 'like' | 'natural' | 'notnull' | 'outer' | 'overlaps' | 'right'
  | 'similar' | 'tablesample' | 'verbose'
  ;

reservedKeyword
  : 'all' | 'analyze' | 'and' | 'any' | 'array' | 'as' | 'asc' | 'asymmetric' | 'both' | 'case'
  | 'cast' | 'check' | 'collate' | 'constraint' | 'create' | 'current_catalog' | 'current_date'
  | 'current_role' | 'current_schema' | 'current_time' | 'current_timestamp' | 'current_user'
  | 'default' | 'deferrable' | 'desc' | 'distinct' | 'else' | 'end' | 'except' | 'false' | 'fetch'
  | 'for' | 'foreign' | 'from' | 'group' | 'having' | 'in' | 'intersect' | 'into' | 'lateral'
  | 'leading' | 'limit' | 'localtime' | 'localtimestamp' | 'not' | 'null' | 'offset' | 'on'
  | 'only' | 'or' | 'order' | 'placing' | 'primary' | 'references' | 'returning' | 'select'
  | 'session_user' | 'some' | 'symmetric' | 'table' | 'then' | 'to' | 'trailing' | 'true'
  | 'union' | 'unique' | 'user' | 'using' | 'variadic' | 'when' | 'where' | 'window' | 'with'
  ;

// Tokens

NUMBER: (DIGIT+ ('.' DIGIT*)? | '.' DIGIT+) ('e' [+-]? DIGIT+)?;
PARAMETER: '$' DIGIT+;

// Whitespace with a line break between two quoted strings joins them.
STRING: 'n'? QUOTED (CONTINUATION QUOTED)*;
ESCAPE_STRING: 'e\'' (~['\\] | '\'\'' | '\\' .)* '\'';
DOLLAR_STRING: '$' (LETTER (LETTER | DIGIT)*)? '$' { LexerActions.consumeDollarString(this); };
UNSUPPORTED_STRING: ([bx] | 'u&') QUOTED | 'u&' QUOTED_IDENTIFIER;
IDENTIFIER: LETTER (LETTER | DIGIT | '$')*;
QUOTED_IDENTIFIER: '"' (~'"' | '""')+ '"';
OPERATOR
  : '|' '|'? '/' {_input.LA(1) != '*'}?
  | '^@' | '->' '>'? | '<<' | '>>' | '<->' | '=>' | ':=' | '<@' | SYMBOL (SYMBOL | [<>=*])*
  ;

// No rule accepts this token, so that 1_000 and 0x1f are not read as a number with an alias.
MALFORMED_NUMBER: NUMBER LETTER;
LINE_COMMENT: '--' ~[\r\n]* -> skip;
BLOCK_COMMENT: '/*' { LexerActions.consumeBlockComment(this); } -> skip;
WHITESPACE: [ \t\r\n\f]+ -> skip;
UNRECOGNIZED: .;

fragment DIGIT: [0-9];
fragment LETTER options { caseInsensitive = false; }: [a-zA-Z_\u0080-\u{10FFFF}];
fragment SYMBOL: [~!@#&|?];
fragment QUOTED: '\'' (~'\'' | '\'\'')* '\'';
fragment CONTINUATION: [ \t\f]* [\r\n] [ \t\r\n\f]*;
