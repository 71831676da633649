package mapping

import (
	"fmt"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
)

// WholeID stands, as a shard key's only column, for all of _id.
const WholeID = -1

// CommonKey returns the columns of the primary key under which an index can keep each uniqueness rule that has no claims.
func CommonKey(t *record.Table) []int {
	return slices.DeleteFunc(slices.Clone(t.Key), func(column int) bool {
		return slices.ContainsFunc(t.Indexes, func(index record.Index) bool { return index.Unique && !index.HoldsUnder([]int{column}) })
	})
}

// BusinessKey returns the columns outside the primary key under which an index can keep each of the other uniqueness rules, if MongoDB can shard on them.
func BusinessKey(t *record.Table) (columns []int) {
	for i, c := range t.Columns[:t.Own()] {
		fit := c.NotNull && !c.Excluded && !c.Generated && !slices.Contains(t.Key, i) && !new(newColumn(c, false)).holdsArrays()
		if fit && !slices.ContainsFunc(t.Indexes, func(index record.Index) bool { return index.Unique && !index.HoldsUnder([]int{i}) }) {
			columns = append(columns, i)
		}
	}
	return columns
}

// claimRules gives claims to the uniqueness rules that no index could keep under the table's shard key.
func (m *mapper) claimRules(rule TableRule) {
	t := &m.table
	t.Claimed = rule.Claims && m.embedding == nil // An embedded row goes where its root does.
	if !t.Claimed || len(m.problems) > 0 {
		return
	}
	key := t.ShardKey
	switch {
	case !t.KeyHolds(key):
		m.refuse("Remove shard_key, or list only columns of the primary key in it.", "claims name a row by its _id, so they need a shard key within the primary key")
		return
	case len(key) == 0 && len(CommonKey(t)) > 0:
		return
	case len(key) == 0:
		key = []int{WholeID}
	}
	codec, cases := NewCodec(t), map[string]int{}
	t.Indexes = slices.Clone(t.Indexes)
	for i, index := range t.Indexes {
		if !index.Unique || index.HoldsUnder(key) || index.Collation != nil {
			continue
		}
		if options, err := codec.uniqueOptions(index, nil); options == nil && err != nil {
			continue
		}
		t.Indexes[i].Claim = escapeName(unsafeInClaim, index.Name)
		if cases[index.Name]++; cases[index.Name] > 1 {
			t.Indexes[i].Claim += fmt.Sprint(caseSeparator, cases[index.Name])
		}
	}
}

// KeepClaims has each rule of t be kept as it is in was, whose columns must be t's. Documents have receipts
// and rows have claims under a rule's first name, and whatever has become of the table's other rules.
func KeepClaims(was, t *record.Table) {
	for i, index := range t.Indexes {
		if kept := slices.IndexFunc(was.Indexes, index.SameRule); kept >= 0 && t.Claimed {
			if named := slices.IndexFunc(was.Indexes, index.Equal); named >= 0 {
				kept = named
			}
			t.Indexes[i].Claim = was.Indexes[kept].Claim
		}
	}
}

// NeedsNewReceipts reports whether t has claims for a rule that was has none for.
func NeedsNewReceipts(was, t *record.Table) bool {
	return slices.ContainsFunc(t.Indexes, func(index record.Index) bool {
		return index.Claim != "" && !slices.ContainsFunc(was.Indexes, func(kept record.Index) bool { return kept.Claim == index.Claim && kept.SameRule(index) })
	})
}
