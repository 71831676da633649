# `fence: gateway` took over a fence that it could not lift

**Found by** the tester of the operator's tools (a model).

**How it showed.** After an `abort` under roles, a migration with `fence: gateway` ran to its `finish`. The users kept their closed stand-ins, so they were locked out of the live collections.

**Cause.** That kind of fence changes no role, and so neither opens nor releases one.

**Fix.** `check` refuses it while users hold stand-ins, and names both ways on.

**Test.** `TestAFenceThroughRolesIsNotLeftToOneThatCannotLiftIt`, which then goes on with roles.

**Cost.** None.
