package changelog

import (
	"slices"
	"testing"

	"github.com/zeebo/xxh3"
	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
)

func TestNoHorizonComesWhereADeleteMayShowALaterTransaction(t *testing.T) {
	raw := func(pairs ...any) bson.Raw {
		b, err := bson.Marshal(call.Doc(pairs...))
		if err != nil {
			t.Fatal(err)
		}
		return b
	}
	type event = changestream.Event
	from, to, moved, later := raw("shard", 1), raw("shard", 2), raw("n", 1), raw("n", 2)
	insert := func(commit, txn uint64, document bson.Raw) event {
		return event{Operation: "insert", Commit: commit, Txn: txn, Key: to, Document: document}
	}
	remove := func(commit, txn uint64, place, left bson.Raw) event {
		return event{Operation: "delete", Commit: commit, Txn: txn, Key: place, Document: left}
	}
	update := func(commit, txn uint64) event {
		return event{Operation: "update", Commit: commit, Txn: txn, Description: raw("updatedFields", later, "removedFields", bson.A{}, "truncatedArrays", bson.A{})}
	}
	const now = 30
	for name, c := range map[string]struct {
		events []event
		// ended says that the log began amid a transaction, which had ended by then.
		ended uint64
		want  []gap
		// waits says that the horizon stays back until the log has reached the present.
		waits bool
	}{
		"a move's own document":        {events: []event{insert(10, 1, moved), remove(12, 1, from, moved), update(15, 2)}, want: []gap{{10, 12}}},
		"an update that was logged":    {events: []event{insert(10, 1, moved), update(11, 2), remove(12, 1, from, later), update(15, 3)}, want: []gap{{10, 12}}},
		"the delete comes first":       {events: []event{remove(10, 1, from, moved), insert(12, 1, moved), update(15, 2)}},
		"a real delete":                {events: []event{insert(8, 1, moved), remove(10, 2, to, nil), insert(12, 3, moved)}},
		"an update that is not logged": {events: []event{insert(10, 1, moved), remove(12, 1, from, later), update(15, 2)}, want: []gap{{10, 15}}, waits: true},
		"a step on the old shard":      {events: []event{insert(10, 1, moved), update(12, 1), remove(12, 1, from, later), update(15, 2)}, want: []gap{{10, 15}}, waits: true},
		"a later delete":               {events: []event{insert(10, 1, moved), remove(12, 1, from, nil), update(15, 0), remove(18, 0, to, nil)}, want: []gap{{10, 18}}},
		"a delete between the halves":  {events: []event{insert(10, 1, moved), remove(11, 0, to, nil), remove(12, 1, from, nil)}, want: []gap{{10, 12}}},
		"a later insert":               {events: []event{remove(10, 1, from, moved), insert(15, 2, moved)}, want: []gap{{10, 15}}},
		"an insert before the log":     {events: []event{remove(10, 1, from, moved)}, ended: 11, want: []gap{{10, now}}, waits: true},
	} {
		t.Run(name, func(t *testing.T) {
			s := &stamper{stamps: map[uint64]uint64{}, floor: c.ended}
			s.stamp(c.events)
			for i := range c.events {
				s.follow(xxh3.Uint128{}, &c.events[i])
			}
			if s.date(now); !slices.Equal(s.gaps, c.want) {
				t.Errorf("the gaps are %v, want %v", s.gaps, c.want)
			}
			s.settle(settlement{began: 20, ended: 21})
			if waits := s.horizon(now-1) < 10; waits != c.waits {
				t.Errorf("the horizon waits: %t", waits)
			}
			s.wantHorizon(t, now, now)
		})
	}
}

func TestADeleteThatMayCrossAForgottenInsertIsDoubted(t *testing.T) {
	s, large := &stamper{stamps: map[uint64]uint64{}}, make(bson.Raw, arrivalBytes)
	for i := range uint64(3) {
		s.follow(xxh3.Uint128{Lo: i}, &changestream.Event{Operation: "insert", Commit: 10 + i, Txn: 1 + i, Stamp: s.see(10+i, 1+i), Document: large})
	}
	s.follow(xxh3.Uint128{}, &changestream.Event{Operation: "delete", Commit: 20, Txn: 1, Stamp: 10})
	if s.date(30); len(s.newer)+len(s.older) != 2 || !slices.Equal(s.gaps, []gap{{10, 30}}) {
		t.Errorf("%d inserts are remembered, and the gaps are %v", len(s.newer)+len(s.older), s.gaps)
	}
}
