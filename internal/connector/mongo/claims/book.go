package claims

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Book follows the values that some transactions take and give up, as they are run in memory against one snapshot.
// The zero Book knows nothing. A copy of one that has had no Commit shares only what has been read.
type Book struct {
	// read has each value that has been looked up. Its owner is zero if it has no claim.
	read map[spot]standing
	// wanted gathers the values that a rehearsal would have looked up.
	wanted map[spot]bson.RawValue
	moved  Moves
}

// spot is a value under a rule.
type spot struct {
	rule *Rule
	name string
}

// Moves has the values that have changed hands.
type Moves map[spot]move

// move has the key of the row that took the value last, or gave it up.
type move struct {
	value bson.RawValue
	key   record.Key
	taken bool
}

// valueOf returns what a row holds under the rule, or the zero value.
func (r *Rule) valueOf(values []record.Value) (bson.RawValue, error) {
	if values == nil || !r.rows.Table.Covers(r.Index, values) {
		return bson.RawValue{}, nil
	}
	element, err := r.rows.Codec.AppendClaimed(nil, "", r.Claim, values)
	if err != nil {
		return bson.RawValue{}, fmt.Errorf("%w: %w", side.ErrInvalid, err)
	}
	return bson.RawElement(element).Value(), nil
}

func valuesOf(t *record.Table, row record.Row) []record.Value {
	if row == nil {
		return nil
	}
	return row.Values(nil, len(t.Columns))
}

// Move adds to a transaction's moves those of a write that makes one whole row of another. Either may be nil.
// It fails with ErrInvalid if another row holds a value, with ErrBlocked if that has not been looked up, and with ErrUnavailable if the claims cannot tell.
func (b *Book) Move(moves Moves, rules []*Rule, key record.Key, old, row record.Row) error {
	if len(rules) == 0 || bytes.Equal(old, row) {
		return nil
	}
	t := rules[0].rows.Table
	before, after := valuesOf(t, old), valuesOf(t, row)
	for _, r := range rules {
		was, err := r.valueOf(before)
		if err != nil {
			return err
		}
		now, err := r.valueOf(after)
		if err != nil {
			return err
		}
		from, to := spot{r, nameOf(was)}, spot{r, nameOf(now)}
		if from == to {
			continue
		}
		if !was.IsZero() {
			moves[from] = move{value: was, key: key}
		}
		if now.IsZero() {
			continue
		}
		if held, err := b.heldByAnother(moves, to, now, key); err != nil {
			return err
		} else if held {
			return fmt.Errorf("%w: table %q: another row has the same value under the rule %q", side.ErrInvalid, t.Name, r.Name)
		}
		moves[to] = move{value: now, key: key, taken: true}
	}
	return nil
}

func (b *Book) heldByAnother(moves Moves, at spot, value bson.RawValue, key record.Key) (bool, error) {
	claim, known := b.read[at]
	switch {
	case !known && b.wanted == nil:
		return false, side.ErrBlocked
	case !known:
		b.wanted[at] = value
	case claim.unvouched:
		return false, at.rule.Incomplete()
	}
	for _, made := range []Moves{moves, b.moved} {
		if last, moved := made[at]; moved {
			return last.taken, nil
		}
	}
	return claim.held && !bytes.Equal(at.rule.rows.Codec.AppendKey(nil, claim.owner), key), nil
}

// Commit keeps the moves of a transaction that has passed.
func (b *Book) Commit(moves Moves) {
	if b.moved == nil && len(moves) > 0 {
		b.moved = Moves{}
	}
	maps.Copy(b.moved, moves)
}

// Rehearsal returns a book that takes each value which has not been looked up for free, and notes it.
func (b *Book) Rehearsal() Book { return Book{read: b.read, wanted: map[spot]bson.RawValue{}} }

// LookUp reads the claims that a rehearsal wanted. It reports whether the rehearsal was right to take them all for free.
func (b *Book) LookUp(ctx context.Context, rehearsal Book) (free bool, _ error) {
	byRule := map[*Rule][]Holding{}
	for at, value := range rehearsal.wanted {
		byRule[at.rule] = append(byRule[at.rule], Holding{Value: value})
	}
	if free = true; b.read == nil {
		b.read = make(map[spot]standing, len(rehearsal.wanted))
	}
	for r, wanted := range byRule {
		claims, complete, err := r.vouched(ctx, wanted)
		if err != nil {
			return false, err
		}
		standings, err := r.standings(ctx, claims)
		if err != nil {
			return false, err
		}
		for _, h := range wanted {
			name := nameOf(h.Value)
			claim := standings[name]
			claim.unvouched = !complete
			b.read[spot{r, name}], free = claim, free && complete && !claim.held
		}
	}
	return free, nil
}

// Write adds the writes of the claims that have changed hands.
func (b *Book) Write(writes *documents.Bulk) error {
	for at, last := range b.moved {
		element, err := at.rule.rows.Codec.AppendID(nil, last.key)
		if err != nil {
			return err
		}
		id, name := bson.RawElement(element).Value(), []byte(at.name)
		switch claim, known := b.read[at]; {
		case !last.taken:
			writes.Other("delete", at.rule.claims, name, doc("filter", doc("_id", last.value, "owner", id)))
		case known && claim.owner.IsZero():
			writes.Other("insert", at.rule.claims, name, doc("document", Holding{last.value, id}))
		default:
			writes.Other("update", at.rule.claims, name, doc("filter", doc("_id", last.value), "updateMods", taking(id), "upsert", true))
		}
	}
	return nil
}

// Claimants returns the keys that the claims of some values name. Those rows may have given them up.
// Unless the claims are complete, other rows may hold them.
func (r *Rule) Claimants(ctx context.Context, lookups []*record.Lookup) (keys []record.Key, complete bool, _ error) {
	wanted := make([]Holding, len(lookups))
	for i, lookup := range lookups {
		element, err := r.rows.Codec.AppendClaimed(nil, "", r.Claim, r.rows.Codec.Asked(lookup))
		if err != nil {
			return nil, false, err
		}
		wanted[i].Value = bson.RawElement(element).Value()
	}
	claims, complete, err := r.vouched(ctx, wanted)
	for _, id := range Owners(slices.Collect(maps.Values(claims))) {
		keys = append(keys, r.rows.Codec.AppendKey(nil, id))
	}
	return keys, complete, err
}
