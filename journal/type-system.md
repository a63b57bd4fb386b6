# A recursive type, and arrays

## Problem

`DataType` was a kind, a precision and a scale, so no type could contain another. The binder imitated arrays in three ways: lists of constants
under `ANY` and `unnest`, parameters that were the text of an array with the element type in a side map, and string functions on the text of
`pg_catalog`'s array columns. Every other use was refused, and `array_agg` worked only in a statement that had read the catalog.

## The type

`DataType` has a list of type parameters, and `getPhysicalType` is the one exhaustive switch that gives its `PhysicalType`.

- An empty list is not serialized. Catalogs, backups and plan fingerprints of existing types therefore keep their bytes, and a missing list
  reads as empty. `ArrayEncodingTest` compares the bytes with those of the old record.
- A sealed hierarchy of types was the alternative. It would have changed every serialized type, and every comparison of kinds.
- `isLong()` remains, as a test of the physical type. A two-word decimal needs a third constant and a third vector class. The compiler then finds
  the switches, but not the callers that take `!isLong()` to mean bytes. Those must be converted first.

## The encoding of arrays

These options were compared by reading the operators. None was timed.

| Option | Operators that change | Order | Subscript |
|---|---|---|---|
| A vector of offsets and a child vector | All that copy, pack, hash, send or spill a row | By elements | Constant time |
| Bytes: a count, a NULL bitmap and offsets | Comparison and sort prefixes | By elements | Constant time |
| **Bytes: self-delimiting elements that keep their order** | None, for most element types | That of the bytes | Linear time |

`ArrayEncoding` documents the third. It has no header, so concatenation of arrays is concatenation of bytes. Floats, `numeric`, intervals and
`bpchar` have equal values with different bytes, and wide decimals are not in byte order. For arrays of those, `Keys.normalize` and `Keys.compare`
go through the elements, and the sort prefix is constant.

## Decisions that kept it small

- **`array_agg(x)` is the concatenation of `ARRAY[x]`.** That argument is never NULL, so the aggregate skips NULL arguments as all others do, and no
  rewrite of `DISTINCT`, `FILTER` or a subquery needed a case. It shares the code of `string_agg`. The price is that `DISTINCT` can sort NULL only as
  the largest value.
- **A plan has no lambda.** A cast of an array, or `ANY` over one, holds the operator's name and the time zone. `ElementCalls` resolves it again on the
  worker, and runs the ordinary evaluator on 64 elements at a time. Free columns inside an expression would have needed a case in every traversal.
- **Known elements stay listed.** `ArrayBinder` turns a constant, a parameter or `ARRAY[...]` back into its elements, so `IN` lists and pruning are unchanged.

## What failed

- The skew rewrite turned `array_agg` over a whole partition into an unordered aggregate. It had excluded `string_agg` by name. `arrays.sql` found that
  under forced partition splitting, and both now use `AggregateFunctions.isConcatenation`.
- `format_type` was NULL for a view's array column, because `pg_type` had no array types.
- A cast of `char(1000000)[]` to `bpchar[]` never ended. The padded elements exceeded the evaluator's buffer, so `BatchSlicer` repeated the batch with
  fewer rows, but all of them belonged to one row. The first guess, that a growing buffer was copied, was wrong; a thread dump showed the loop.
  Elements are now evaluated without that limit, and an array has its own limit of 64 MiB.

## What remains

| Feature | Work |
|---|---|
| Array columns | Remove `TypeNames.checkStorable` and the test in `StoredState`. Files can hold the bytes as they are. Statistics, domains and page bounds must use them only if `isByteOrdered`. The encoding then becomes part of the data format and of the bucket hash. Assignment to `varchar(n)[]` must fail where a cast truncates. The loader and the export need Parquet lists. |
| `unnest` | A plan node that repeats a row for each element, with a limit on its output batches. It would serve `generate_series` and `jsonb_array_elements`, and replace `CatalogSetCalls` and the 32 positions of `CatalogArrays`. |
| `int2vector` | It is still text that is recognized by its column's name, because an array has no lower bound. It needs a kind of its own, with the same encoding. |
| `@>`, `<@`, `&&`, slices | Functions over `ArrayReader`. A constant array should become a hash set. |
| Speed | The functions run a row at a time and allocate a reader for each. No benchmark has measured them. |
| Rows | A kind with one parameter for each field. The same element encoding gives them equality and order, which `count(DISTINCT (a, b))` needs. |
| `json` | A kind of UTF-8 bytes without equality. Every type has an order today, so the binder needs a check for keys of groups, sorts and joins. |
| `jsonb` | A kind of bytes with sorted keys and offsets, so that a field is found without a parse. Its numbers keep their scale, so it is not canonical, and needs cases in `Keys` and `KeyPrefixes` as arrays of `numeric` do. |
