package changelog

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/zeebo/xxh3"
	"go.mongodb.org/mongo-driver/v2/bson"

	"github.com/tidemark/tidemark/internal/connector/mongo/changestream"
)

// Where documents can change shards, a snapshot says what a delete has left. That snapshot may show a later transaction,
// whose write would then come under the delete's stamp. So the stamper works out what the events alone leave under the key.
// If the delete gives anything else, no horizon comes between it and the key's further events.

const (
	// arrivalBytes is how much of the latest inserts and their updates is remembered at least, and eventBytes what each costs beside its text.
	arrivalBytes, eventBytes = 8 << 20, 150
	// maxDoubts is how many keys are followed. Further ones are taken to have further events.
	maxDoubts = 10_000
)

// crossings is what a stamper knows of the keys whose documents can change shards.
type crossings struct {
	newer, older map[xxh3.Uint128]*arrival
	// bytes counts what has been remembered since the commit turned. The inserts up to forgotten are gone.
	bytes             int
	turned, forgotten uint64

	doubts map[xxh3.Uint128]*doubt
	// undated has the doubts that wait for a reading of the clock, and blind the least stamp of such ones whose keys are not followed.
	undated []*doubt
	blind   uint64
}

// arrival is the document that a key's last insert put on a shard.
type arrival struct {
	commit uint64
	// place is the insert's key, which shows the shard key. document is nil once it is deleted there.
	place, document bson.Raw
	updates         []bson.Raw
}

// doubt is a delete of the stamp from, which may show a transaction that is logged by until.
type doubt struct{ from, until uint64 }

// follow takes in an event of such a key, as the log gives it.
func (s *stamper) follow(key xxh3.Uint128, e *changestream.Event) {
	if d := s.doubts[key]; d != nil {
		if s.avoid(gap{d.from, e.Stamp}); !e.Overtaken && e.Row == nil && e.Operation != "update" {
			delete(s.doubts, key)
		}
	}
	a := cmp.Or(s.newer[key], s.older[key])
	// The transaction had begun to be logged when the document arrived, so this event may be of the shard that it left.
	crosses := a != nil && e.Txn != 0 && e.Stamp <= a.commit
	switch {
	case e.Operation == "delete":
		if a != nil && (!crosses || bytes.Equal(a.place, e.Key)) {
			a.document, a.updates = nil, nil
		}
		if !crosses {
			a = nil
		}
		s.vet(key, e, a)
	case e.Operation == "insert" && crosses && a.document != nil: // The transaction has put it on two shards, and will take it off one.
		a.place = nil
	case e.Operation == "insert" && len(s.open) > 0:
		s.remember(e.Commit, len(e.Key)+len(e.Document))
		s.newer[key] = &arrival{commit: e.Commit, place: slices.Clone(e.Key), document: slices.Clone(e.Document)}
	case a == nil || a.document == nil || crosses && e.Commit > a.commit:
	case len(s.open) == 0 || s.stamps[s.open[0]] > a.commit: // No delete can cross it any more.
	case e.Description != nil:
		s.remember(e.Commit, len(e.Description))
		a.updates = append(a.updates, slices.Clone(e.Description))
	default:
		s.remember(e.Commit, len(e.Document))
		a.document, a.updates = slices.Clone(e.Document), nil
	}
}

// remember makes room for an event.
func (c *crossings) remember(commit uint64, size int) {
	if c.newer == nil || c.bytes > arrivalBytes {
		c.newer, c.older = map[xxh3.Uint128]*arrival{}, c.newer
		if c.older != nil {
			c.bytes, c.turned, c.forgotten = 0, commit, c.turned
		}
	}
	c.bytes += size + eventBytes
}

// vet compares what a delete gives with what has become of the arrival that it crosses, if any.
func (s *stamper) vet(key xxh3.Uint128, e *changestream.Event, crossed *arrival) {
	if e.Overtaken {
		return
	}
	var left bson.Raw
	if crossed != nil {
		s.avoid(gap{e.Stamp, e.Commit})
		left = crossed.document
		for _, update := range crossed.updates {
			left = changestream.Patched(left, update)
		}
	}
	agrees := bytes.Equal(left, e.Document) && (left != nil || crossed == nil || crossed.document == nil)
	unseen := crossed == nil && e.Txn != 0 && (s.unknown != 0 || e.Stamp <= max(s.floor, s.forgotten))
	switch {
	case unseen || !agrees && len(s.doubts) >= maxDoubts:
		s.blind = min(cmp.Or(s.blind, e.Stamp), e.Stamp)
	case !agrees:
		if s.doubts == nil {
			s.doubts = map[xxh3.Uint128]*doubt{}
		}
		s.doubts[key] = &doubt{from: e.Stamp}
		s.undated = append(s.undated, s.doubts[key])
	}
}

// wantsClock reports whether date must come before the next horizon.
func (c *crossings) wantsClock() bool { return c.blind != 0 || len(c.undated) > 0 }

// date takes a commit from after the snapshots were read. Such a read waits for each commit that it shows.
func (s *stamper) date(now uint64) {
	if s.blind != 0 {
		s.avoid(gap{s.blind, now})
	}
	for _, d := range s.undated {
		d.until = now
	}
	s.blind, s.undated = 0, nil
}

// undoubted returns the highest stamp that no doubt holds, for a log which has given all of a commit.
func (c *crossings) undoubted(through uint64) uint64 {
	free := through
	for key, d := range c.doubts {
		if d.until <= through {
			delete(c.doubts, key)
		} else {
			free = min(free, d.from-1)
		}
	}
	return free
}
