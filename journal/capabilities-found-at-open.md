# A side's capabilities are found once, when it is opened

A connector has 29 optional interfaces, and the core asked for them by type assertion in some 60 places. Nothing listed them all, and a wrapper or a narrower parameter changed the answer in silence.

| Option | Verdict |
|---|---|
| Each connector lists its own | A wrapper that overrides one method would hand out the store beneath it |
| Wrap the connector in another interface | Every assertion that was left, or added later, would compile and be false |
| **Make `Side` a struct, of the store and its capabilities** | Chosen. An assertion on it does not compile |

We had meant to split the required methods into a source's and a target's. A cutover turns replay round, so both need nearly all of them, and only `Catalog` and `Loader` differ.
The narrowing that paid was by task: a walk takes a `Scanner`, which has two methods.
