# A leaked certificate stayed good, and the authority could sign for any site

**Found by** a reader of the manual (a model).

**How it showed.** A renewal left the old certificates valid, so the only way out of a leak was to stop every node and client for a new authority. A browser that trusted `ca.pem` would have taken its word for any site.

**Cause.** Nothing listed revoked certificates, and the authority had no name constraints.

**Fix.** A renewal keeps the certificates that it replaces, and `credentials --revoke` lists them in each folder. Every port refuses those, etcd's too. It cannot be part of the renewal, since old and new must work together while nodes restart one at a time.
The monitor's `ca.pem` is now a second certificate of the same authority, confined to the given hosts. Confining the nodes' own would have made them refuse a peer with a new host.

**The first fix missed a folder that had been moved away,** as a tester of the fixes (a model) showed, and still reported success. The authority now records each certificate as it signs it. If one of an earlier release's is missing, `--revoke` fails and says how to add it (`TestCertificateOfAFolderThatWasMovedAwayIsRevoked`).

**Browsers, curl and Prometheus read no list,** and etcd checks only its callers against it. So `--revoke` now replaces the authority, which also ends the bookkeeping of what was issued.

| Option | Outcome |
|---|---|
| Three steps: trust the new authority, sign with it, drop the old | A script that follows the released manual runs two, and would have left the leaked certificate good in silence |
| Two steps, with the new authority signed by the old | The authorities allow no intermediate (`MaxPathLenZero`) |
| Two steps, where the second trusts the first's certificates one by one | Chosen. A renewal adds the successor to each `ca.pem`. `--revoke` signs with it, and lists that renewal's certificates in the old authority's place |

The successor has the old one's name, since a Go client shows no certificate whose issuer the server does not name. Nodes still read a list that v0.6.0 wrote: without it the upgrade would have made those certificates good again.
A leaked authority still needs new credentials. `TestRevokedCertificateIsTrustedAsNoServer` failed before, and `TestEachStepOfARevocationWorksWithTheOneBefore` has the rolling.

**Cost.** A browser must import `ca.pem` again after a host is added.

**Tests.** `TestRevokedCertificatesOpenNoPort` and `TestBrowsersTrustTheAuthorityForNoOtherSite`. They replace one that wanted the renewal alone to revoke.
