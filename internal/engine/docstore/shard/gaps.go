package shard

import (
	"encoding/binary"
	"errors"
	"maps"

	"github.com/tidemark/tidemark/internal/core/side"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
	"github.com/tidemark/tidemark/internal/engine/lsm"
)

// gap says that a collection has lost documents which the roll cannot name. The zero gap is none.
type gap struct {
	Stage gapStage
	// Brand is that of the migration which has been told of the refusal.
	Brand uint64
}

type gapStage uint8

const (
	// gapAccepted is a damaged file's loss that was accepted before a scrub saw it in the sum. It refuses nothing.
	gapAccepted gapStage = iota + 1
	// gapSeen is yet to be reported, and a peer may still fill it.
	gapSeen
	// gapUnmended is one that no peer could fill.
	gapUnmended
)

// refuses reports whether the replica cannot say that a key of the collection has no document.
func (g gap) refuses() bool { return g.Stage >= gapSeen }

func decodeGap(value []byte) (g gap, err error) {
	if len(value) > 0 {
		_, err = binary.Decode(value, binary.BigEndian, &g)
	}
	return g, err
}

func (u *update) setGap(collection string, g gap) {
	if u.control.gaps[collection] == g {
		return
	}
	next := *u.control
	next.gaps = maps.Clone(next.gaps)
	u.control = &next
	if key := gapSpace.key(collection, nil); g == (gap{}) {
		delete(next.gaps, collection)
		u.note(u.batch.Delete(key, nil))
	} else {
		next.gaps[collection] = g
		u.set(key, binary.BigEndian.AppendUint64([]byte{byte(g.Stage)}, g.Brand))
	}
}

func (s *Shard) moveGap(collection string, move func(*control, gap) gap) error {
	return s.commitLocally(func(u *update) error {
		u.setGap(collection, move(u.control, u.control.gaps[collection]))
		return nil
	})
}

// overwroteVanished, in the damage space, says that the key's document had vanished.
var overwroteVanished = []byte{1}

// stock is how a collection compares with its tally.
type stock struct {
	// short counts the documents that are gone, less those whose keys are known.
	short    int64
	wrongSum bool
	// blamed says that some key is known to be damaged, and may account for the sum.
	blamed bool
}

func (k stock) hasGap() bool { return k.wrongSum && (k.short > 0 || !k.blamed) }

// takeStock walks a collection. Without content, it only counts.
func takeStock(from source, collection string, withContent bool) (stock, error) {
	kept, err := readTally(from, collection)
	k := stock{short: kept.Documents}
	_, walkErr := documentSpace.whole(collection).holdings(from, withContent, func(key []byte, f found) bool {
		if f.brand != 0 { // The tally has let go of it.
			return true
		}
		if k.short--; f.vanished {
			k.blamed = true
		} else if withContent {
			sum, sound := f.check(key)
			kept.Sum, k.blamed = kept.Sum-sum, k.blamed || !sound
		}
		return true
	})
	_, overwrittenErr := damageSpace.whole(collection).walk(from, true, func(_, value []byte) bool {
		k.short, k.blamed = k.short-int64(len(value)), true
		return true
	})
	k.wrongSum = withContent && kept.Sum != 0
	return k, errors.Join(err, walkErr, overwrittenErr)
}

// lostToAFile reports whether a damaged file's ranges account for what a collection lacks.
func (s *Shard) lostToAFile(collection string) (lost bool) {
	s.losses.Report(append([]byte(collection), 0), true, func(_, _ []byte, _ bool) { lost = true })
	return lost
}

// findGaps is for state that had no roll, and so would take each lost document for a deleted one.
// It leaves a damaged page to the scrub, since a lone replica that meets one as it opens cannot drop its log.
func (u *update) findGaps() error {
	s := u.shard
	for name := range u.control.collections {
		if s.lostToAFile(name) || u.control.gaps[name] != (gap{}) {
			continue
		}
		k, err := takeStock(s.db, name, false)
		if err == nil && k.short > 0 {
			k, err = takeStock(s.db, name, true)
		}
		switch {
		case errors.Is(err, lsm.ErrDamaged):
			s.db.fault.Store(nil)
		case err != nil:
			return err
		case k.hasGap():
			u.setGap(name, gap{Stage: gapSeen})
		}
	}
	return nil
}

// keepGap comes before a collection's sum is made to agree with it. A standby needs no gap, since no switch commits while it lacks a row.
func (s *Shard) keepGap(v view, collection string) error {
	k, err := takeStock(v, collection, true)
	if err != nil {
		return err
	}
	return s.moveGap(collection, func(c *control, g gap) gap {
		switch {
		case g.Stage == gapAccepted, c.covers(c.collections[collection]) && c.Fence.Step == side.Standby:
			return gap{}
		case g.refuses() || k.hasGap() && !s.lostToAFile(collection):
			return gap{gapUnmended, g.Brand}
		}
		return g
	})
}

// reportGap tells the migration of the refusal, until NoteTold.
func (c *control) reportGap(collection string, reply *pb.ScrubReply) {
	if g := c.gaps[collection]; g.Stage == gapUnmended && g.Brand != c.brand() {
		reply.Unreadable = append(reply.Unreadable, &pb.Unreadable{Span: &pb.Span{Collection: collection}, Missing: true})
	}
}

// NoteTold ends the report of a gap, if the span is its collection.
func (s *Shard) NoteTold(span *pb.Span) error {
	return s.moveGap(span.Collection, func(c *control, g gap) gap {
		if g.Stage == gapUnmended && isWhole(span) {
			g.Brand = c.brand()
		}
		return g
	})
}

// endGap accepts a gap that has been reported, and keeps a damaged file's loss from becoming one.
func (s *Shard) endGap(v view, collection string) (err error) {
	var k stock
	if s.lostToAFile(collection) {
		if k, err = takeStock(v, collection, true); err != nil {
			return err
		}
	}
	return s.moveGap(collection, func(_ *control, g gap) gap {
		if k.wrongSum {
			return gap{Stage: gapAccepted}
		} else if g.Stage == gapUnmended {
			return gap{}
		}
		return g
	})
}
