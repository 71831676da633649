package serve

import (
	"bytes"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
)

// unlisted is what a transaction has put in its families since they were last among its documents.
type unlisted struct {
	rows map[memberRow]bool
	// taken has the unique values that children have taken, each in the place of a key.
	taken map[memberRow]bool
	// named has what the ops on each root itself have given.
	named map[memberRow]record.Row
}

// keepsValues reports whether a write leaves a row there, with its parent and its unique values.
func keepsValues(m *record.Member, old, row record.Row) bool {
	return old != nil && row != nil && m.Own.SameUniqueValues(old, row) && (!m.IsChild() || bytes.Equal(m.ParentKey(old), m.ParentKey(row)))
}

// hiddenBy reports whether the families must be written before a change to one of their rows. The source judges a check
// or a unique rule at each write, and the way back must see the numbers of a row that comes and goes.
func (u *unlisted) hiddenBy(r memberRow, old, row record.Row) bool {
	switch m := r.member; {
	case keepsValues(m, old, row):
	case !m.IsChild(): // Its values can collide with those of other documents, and its deletion must not be lost in its next insert.
		return true
	case old == nil:
		return false
	case row == nil && (u.rows[r] || len(m.Children) > 0 && len(u.rows) > 0):
		return true
	case slices.ContainsFunc(m.Own.Claims(old), func(name []byte) bool { return u.taken[memberRow{m, string(name)}] }):
		return true
	}
	return u.rows[r] && r.member.Own.MayHideBreach(old, row)
}

func (u *unlisted) put(r memberRow, old, row record.Row) {
	if u.rows == nil {
		u.rows, u.taken = map[memberRow]bool{}, map[memberRow]bool{}
	}
	if u.rows[r] = true; r.member.IsChild() && !keepsValues(r.member, old, row) {
		for _, name := range r.member.Own.Claims(row) {
			u.taken[memberRow{r.member, string(name)}] = true
		}
	}
}

func (u *unlisted) name(root memberRow, given record.Row) {
	if u.named == nil {
		u.named = map[memberRow]record.Row{}
	} else if before := u.named[root]; before != nil {
		given = record.Merge(before, given)
	}
	u.named[root] = given
}
