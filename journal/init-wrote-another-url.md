# `init` wrote another URL than it was given

**Found by** a tester of the fixes (a model).

**How it showed.** With `?appName=ops@bank` in a URL, the file that `init` wrote named the host `bank`, and had lost the database and the options.

**Cause.** The file's URL came from the function that hides passwords in messages. That takes the last `@` for the login's end, since a URL in an error may be malformed, and hiding too much does no harm there.

**Fix.** Where the hosts and the database are well formed, the login ends before the options. Cutting every URL as the drivers do was the first thought. But `init` never connects to the target, so a password with an unescaped `/` would have gone into the file. Such a URL is still cut at its last `@`. So is one where a port or a database follows that `@`: a tester of this fix (a model) got a part of the password `2024?w=x` into the file.

**Cost.** None.

**Test.** `TestStarterChangesNothingOfAURLButItsPassword`, of whose URLs five failed before.
