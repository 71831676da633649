# A direct connection missed an election

**Found by** the reviewer of the code (a model).

**How it showed.** The target's URL had `directConnection=true`, as the shell and Compass print it. After one election the gateway took no write and no rollback went through.

**Cause.** The option held the client to a member that had become a secondary.

**Fix.** If that member names others, the client is made again for the whole set. The first member is still dialled at the URL's address, so a tunnel or a container's mapped port goes on working.
A set of one member stays direct, since its own name is often unreachable. The special case by which `Holdings` asked a secondary's primary is gone.

**The fix caused a bug,** which its tester (a model) found. Behind a proxy that follows the primary, with no member reachable by name, the driver dropped the proxy once another member answered there.
The client now stays direct unless another member takes a connection (`TestURLOfAProxyIsKeptToWhereNoMemberIsReachedByName`). That can delay an opening by 0.5 s.

**Not chosen.** Refusing the option, which would have turned away the usual URL of a single member in a container, and left running migrations as they were.

**Test.** `TestURLOfOneMemberFollowsThePrimary`.

**Cost.** One more login when such a URL is opened.
