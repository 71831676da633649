package shard

import (
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/throttle/yield"
	pb "github.com/tidemark/tidemark/internal/engine/docstore/docstorepb"
)

// Past this many damaged keys in one step, the whole collection is reported.
const maxDamagedKeys = 256

// scrubPlace is where a pass has got to, as it travels between steps.
type scrubPlace struct {
	Version    int    `json:"version"`
	Collection string `json:"collection"`
	// A collection is checked in one snapshot, so that its sum holds still. If
	// the snapshot is gone, the collection starts again.
	Snapshot uint64 `json:"snapshot"`
	Next     []byte `json:"next"`
	Sum      uint64 `json:"sum"`
	// Vanished says that the roll has shown a loss of which the migration has not been told.
	Vanished bool `json:"vanished,omitempty"`
}

// Scrub checks some more of this replica's documents. A changed document fails
// its own checksum, and is reported by key. A removed one is missing from the
// collection's sum, and the whole collection is reported.
func (s *Shard) Scrub(request *pb.ScrubRequest, pace *yield.Reader) (*pb.ScrubReply, error) {
	if len(request.Keys) > 0 {
		return read(s, func(v view) (*pb.ScrubReply, error) { return v.scrubKeys(request) })
	}
	var place scrubPlace
	if len(request.Resume) > 0 {
		if err := json.Unmarshal(request.Resume, &place); err != nil || place.Version != formatVersion {
			return nil, fmt.Errorf("%w: not a scrub's place of version %d", side.ErrInvalid, formatVersion)
		}
	}
	return read(s, func(v view) (*pb.ScrubReply, error) {
		reply, limit := new(pb.ScrubReply), max(request.MaxBytes, 1)
		if err := s.db.patrol(limit, len(request.Resume) == 0); err != nil {
			return nil, err
		}
		for _, name := range slices.Sorted(slices.Values(request.Collections)) {
			if name < place.Collection {
				continue
			} else if name > place.Collection {
				place = scrubPlace{Version: formatVersion, Collection: name}
			}
			done, err := s.scrubCollection(&place, v.control.brand(), limit, reply, pace)
			if err != nil {
				return nil, err
			}
			if !done {
				reply.Resume, err = json.Marshal(place)
				return reply, err
			}
			v.control.reportGap(name, reply)
		}
		return reply, nil
	})
}

// scrubKeys checks some documents against their own checksums.
func (v view) scrubKeys(request *pb.ScrubRequest) (_ *pb.ScrubReply, err error) {
	if len(request.Collections) != 1 {
		return nil, fmt.Errorf("%w: keys to scrub need exactly one collection", side.ErrInvalid)
	}
	name, reply, finder := request.Collections[0], new(pb.ScrubReply), newFinder(v)
	defer func() { err = errors.Join(err, finder.close()) }()
	for _, key := range request.Keys {
		storedKey := documentSpace.key(name, key)
		f, err := finder.find(storedKey)
		if err != nil {
			return nil, err
		}
		reply.Bytes += int64(len(storedKey) + len(f.document))
		if f.document == nil {
			reply.Absent = true
		} else if _, sound := f.check(storedKey); !sound && f.flaw(storedKey) != v.control.brand() {
			reply.Damaged = append(reply.Damaged, &pb.Span{Collection: name, From: key, To: successor(key)})
		}
	}
	return reply, nil
}

func (s *Shard) scrubCollection(place *scrubPlace, brand uint64, limit int64, reply *pb.ScrubReply, pace *yield.Reader) (done bool, err error) {
	name := place.Collection
	snapshot := s.held.take(place.Snapshot)
	if snapshot == nil {
		snapshot, place.Next, place.Sum, place.Vanished = s.db.NewSnapshot(), nil, 0, false
	}
	span := &pb.Span{Collection: name, From: place.Next}
	var damaged [][]byte
	next, err := documentSpace.span(span).holdings(snapshot, true, func(key []byte, f found) bool {
		if reply.Bytes >= limit {
			return false
		}
		pace.Read(len(key) + len(f.document))
		sum, untold := f.audit(key, brand)
		place.Sum, reply.Bytes = place.Sum+sum, reply.Bytes+int64(len(key)+checksumBytes+len(f.document))
		if untold && f.vanished {
			place.Vanished = true
		} else if untold && len(damaged) <= maxDamagedKeys {
			damaged = append(damaged, slices.Clone(ownKey(name, key)))
		}
		return true
	})
	sound := true
	if err == nil && next == nil {
		if damaged, sound, err = finishScrub(snapshot, place, damaged); sound && err == nil {
			err = s.endAdoption(snapshot, name)
		}
	}
	if err == nil && next != nil {
		place.Snapshot, place.Next = rand.Uint64(), ownKey(name, next)
		s.held.hold(place.Snapshot, snapshot)
	} else {
		_ = snapshot.Close()
	}
	if !sound || len(damaged) > maxDamagedKeys {
		reply.Damaged = append(reply.Damaged, &pb.Span{Collection: name})
		damaged = nil
	}
	for _, key := range damaged {
		reply.Damaged = append(reply.Damaged, &pb.Span{Collection: name, From: key, To: successor(key)})
	}
	return next == nil, err
}

// finishScrub adds the keys whose damage was overwritten, and compares the sums.
func finishScrub(r pebble.Reader, place *scrubPlace, damaged [][]byte) (_ [][]byte, sound bool, err error) {
	_, err = damageSpace.whole(place.Collection).walk(r, false, func(key, _ []byte) bool {
		damaged = append(damaged, slices.Clone(ownKey(place.Collection, key)))
		return len(damaged) <= maxDamagedKeys
	})
	if err != nil {
		return nil, false, err
	}
	kept, err := readTally(r, place.Collection)
	var g gap
	err = errors.Join(err, getStruct(r, gapSpace.key(place.Collection, nil), &g))
	return damaged, kept.Sum == place.Sum && !place.Vanished && g.Stage != gapSeen, err
}

// Corrupt runs ops on this replica alone, and leaves every checksum and sum as
// it was, and as a rule the roll. It is for drills.
func (s *Shard) Corrupt(tamper *pb.Tamper) error {
	return s.changeLocally(func(u *update) error {
		w, err := newWorkspace(s.db, u.control, tamper.Items)
		if err != nil {
			return err
		}
		for i, op := range w.items {
			slot := w.slotOf[i]
			if slot.document, err = perform(op, slot.document); err != nil {
				return err
			}
			switch {
			case slot.document == nil && tamper.Traceless:
				u.removeDocument(slot.storedKey, slot.paged)
			case slot.document == nil && slot.paged:
				u.set(slot.storedKey, nil)
			case slot.document == nil:
				u.note(u.batch.Delete(slot.storedKey, nil))
			default:
				u.setDocument(slot.storedKey, slot.oldSum, slot.document)
			}
		}
		return nil
	})
}

// changeLocally makes a durable change that is not in the log.
func (s *Shard) changeLocally(change func(*update) error) error {
	_, err := read(s, func(view) (any, error) {
		if err := s.commitLocally(change); err != nil {
			return nil, err
		}
		return nil, s.db.Flush()
	})
	return err
}

func (s *Shard) commitLocally(change func(*update) error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.control.Load() == nil {
		return side.ErrUnavailable
	}
	u := s.newUpdate(s.progress.Applied, 0)
	if err := change(u); err != nil {
		u.discard()
		return err
	}
	return u.commit()
}
