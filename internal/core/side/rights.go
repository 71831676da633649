package side

import (
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
)

// Bans has, by table and then for each of the application's users, the ops for which that user has no right at all.
// A table that it does not name is open to all, and one that it names is closed to any other user.
type Bans map[string]map[string][]record.OpKind

// Anybody stands in Bans for every user.
const Anybody = ""

// Forbid reports whether no one user could run all of a transaction.
func (b Bans) Forbid(txn Txn) bool {
	var candidates map[string][]record.OpKind
	for _, op := range txn {
		users := b[op.Table.Name]
		if _, open := users[Anybody]; candidates == nil || len(users) > 0 && !open {
			candidates = users
		}
	}
	for user := range candidates {
		if !slices.ContainsFunc(txn, func(op record.Op) bool { return b.forbid(user, op) }) {
			return false
		}
	}
	return len(candidates) > 0
}

func (b Bans) forbid(user string, op record.Op) bool {
	users, bound := b[op.Table.Name]
	banned, named := users[user]
	if !named {
		banned, named = users[Anybody]
	}
	return bound && (!named || slices.Contains(banned, op.Kind))
}
