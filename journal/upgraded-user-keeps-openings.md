# After an upgrade, revoking a stand-in did nothing

**Found by** the tester of the operator's tools (a model), in a migration that 0.2.0 had cut over.

**How it showed.** Ten seconds after its stand-in was revoked, a user still read and wrote the migrated collections.

**Cause.** That release gave each user its openings directly, and the upgrade left them there.

**Fix.** Once the stand-ins are open, the keeper revokes any opening that a user holds itself.

**Test.** `TestNothingFromBeforeASwitchGetsPastIt/*/EarlierReleasesOpening`.

**Cost.** None.
