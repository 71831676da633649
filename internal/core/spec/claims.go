package spec

import "fmt"

// ClaimsLine returns the entry of a migration file's mapping that gives a table claims, or rules them out.
func ClaimsLine(table string, claims bool) string {
	return fmt.Sprintf("%s: {claims: %t}", quote(table), claims)
}

const claimsHead = `
# No shard key keeps the uniqueness rules of these large tables, so claims do. The gateway
# makes them. A plain driver has to claim each unique value that it writes, or is refused:
# see docs/claims.md. With "claims: false", a table stays on one shard and needs none.
mapping:
`

// appendClaims also returns what the commented rules that follow have to start with.
func appendClaims(file []byte, proposals []Proposal) (_ []byte, opening string) {
	head := claimsHead
	opening = "# mapping:\n"
	for _, p := range proposals {
		if p.Claims {
			file, head, opening = fmt.Appendf(file, "%s  %s\n", head, ClaimsLine(p.Table, true)), "", ""
		}
	}
	return file, opening
}
