# New credentials left a cluster unusable

**Found by** the tester of the operator's tools (a model).

**How it showed.** After `up --credentials` with a new folder, `up` waited two minutes and stopped every node. It did so even when the migration had ended.

**Cause.** The credentials hold the key that seals the plan. Gateways need the latest plan, and `start` reads it for the earlier waves. The cluster's own key was ignored as soon as there were credentials.

**Fix.** A control node with credentials also opens what `--secret-file` has sealed. Where no key opens the plan, `status` and `up` say so and name the way on, and the nodes stay up. After an ended migration `start` goes ahead, with a warning that earlier waves are forgotten. Foreign writes under the former key stay where they are.

**Test.** `TestAClusterGoesOnWithNewCredentials`.

**Cost.** None.
