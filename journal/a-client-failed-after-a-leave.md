# A client's next transaction failed after `leave`

**Found by** a tester (a model).

**How it showed.** The collection had become a refusing view, and its error 166 reached the caller.

**Cause.** The clients retried a list of codes, and a side that has been left can fail in any way.

**Fix.** Before it reports an error that has applied nothing, a client asks for the route. If the tables are now on the other side, the work runs there.

**Test.** `TestEachClientKeepsARouteOnlyWhileThatCannotBeWrong`.

**Cost.** A failed call waits for one request to a gateway, which the next call used to pay.
