package shard

import (
	"bytes"
	"errors"
	"fmt"
	"math"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/engine/docstore/fields"
	"github.com/tidemark/tidemark/internal/engine/docstore/wire"
)

const (
	keysPerFetcher = 64
	maxFetchers    = 16
)

// slot is one key that a command touches.
type slot struct {
	collection string
	declared   *collection // nil if the collection is not declared
	storedKey  []byte
	needsBody  bool
	deletes    bool
	// inGap says that the collection has lost documents whose keys are not known.
	inGap bool

	prior

	// document is what the key now holds, or nil. Until the key is written, it
	// is only empty unless needsBody is set.
	document []byte
	written  bool
	// tentative says that the part being run has written it.
	tentative bool
	// refused says that the leader holds it damaged, and refusedDelete that it has vanished there.
	refused, refusedDelete bool
	lock                   lock
}

// prior is what was stored under a key before a command.
type prior struct {
	// fetched says that the rest is known.
	fetched                    bool
	existed, damaged, vanished bool
	oldSum                     uint64
	// flaw is what a damaged document's checksum is off by, or a vanished one's brand.
	flaw     uint64
	oldBytes int
	// paged says that a page has the key, hidden or not. It is exact only if the command deletes the key.
	paged bool
}

// workspace is a command's items, and the keys that they touch.
type workspace struct {
	items  []wire.Item
	slotOf []*slot // for each item
	slots  []slot  // in key order
}

func writes(item wire.Item) bool { return item.Kind != wire.Get }

func readsDocument(item wire.Item) bool { return item.Kind != wire.Put && item.Kind != wire.Delete }

// refuses reports whether this replica's damage stands in an op's way. A delete that finds nothing
// is not logged, so the other side would keep a row that has vanished here.
func (p *prior) refuses(op wire.Item) bool {
	return p.damaged && readsDocument(op) || p.vanished && op.Kind != wire.Put
}

func (s *slot) mayBeLost() bool { return s.vanished || s.inGap && !s.existed && s.document == nil }

func decodeItems(packed wire.Items) ([]wire.Item, error) {
	items, err := packed.Decode(make([]wire.Item, 0, min(len(packed)/64, 4096)))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", side.ErrInvalid, err)
	}
	return items, nil
}

func checkDocument(document []byte) error {
	if len(document) > wire.MaxDocumentBytes {
		return fmt.Errorf("%w: a document of %d bytes is over the limit of %d", side.ErrTooLarge, len(document), wire.MaxDocumentBytes)
	}
	if !fields.Framed(document) {
		return fmt.Errorf("%w: a document is not BSON", side.ErrInvalid)
	}
	return nil
}

// newWorkspace reads every key that the items touch, once and in key order.
func newWorkspace(r source, c *control, packed wire.Items) (*workspace, error) {
	return fetchWorkspace(r, c, packed, math.MaxInt)
}

func fetchWorkspace(r source, c *control, packed wire.Items, maxBytes int) (*workspace, error) {
	items, err := decodeItems(packed)
	if err != nil {
		return nil, err
	}
	w, err := layOut(c, items)
	if err != nil {
		return nil, err
	}
	return w, w.fetch(r, maxBytes)
}

// layOut returns a workspace whose keys are yet to be fetched.
func layOut(c *control, items []wire.Item) (*workspace, error) {
	w := &workspace{items: items, slotOf: make([]*slot, len(items)), slots: make([]slot, 0, len(items))}
	order := make([]int32, len(items))
	for i := range order {
		order[i] = int32(i)
	}
	slices.SortFunc(order, func(a, b int32) int { return wire.CompareItems(items[a], items[b]) })
	var name string
	var declared *collection
	var inGap bool
	for n, i := range order {
		item := &items[i]
		newCollection := n == 0 || name != string(item.Collection)
		if newCollection {
			name, declared = string(item.Collection), c.collections[string(item.Collection)]
			inGap = c.gaps[name].refuses()
			if err := checkName(name); err != nil {
				return nil, err
			}
		}
		if newCollection || !bytes.Equal(item.Key, items[order[n-1]].Key) {
			w.slots = append(w.slots, slot{collection: name, declared: declared, inGap: inGap, storedKey: documentSpace.key(name, item.Key)})
		}
		s := &w.slots[len(w.slots)-1]
		s.needsBody = s.needsBody || item.Kind != wire.Put && item.Kind != wire.Insert && item.Kind != wire.Delete
		s.deletes = s.deletes || item.Kind == wire.Delete
		w.slotOf[i] = s
	}
	return w, nil
}

// fetch reads the keys that have not been. It overlaps the reads of a large batch, which
// may each wait for the disk. Once a fetcher has kept so many bytes, it only checks the rest for damage.
func (w *workspace) fetch(r source, maxBytes int) error {
	slots := make([]*slot, 0, len(w.slots))
	for i := range w.slots {
		if !w.slots[i].fetched {
			slots = append(slots, &w.slots[i])
		}
	}
	if len(slots) <= keysPerFetcher {
		return fetch(r, slots, maxBytes)
	}
	var group errgroup.Group
	for part := range slices.Chunk(slots, max(keysPerFetcher, len(slots)/maxFetchers+1)) {
		group.Go(func() error { return fetch(r, part, maxBytes) })
	}
	return group.Wait()
}

func fetch(r source, slots []*slot, maxBytes int) (err error) {
	finder := newFinder(r)
	finder.written.Quick = true
	for i := 0; i < len(slots) && err == nil; i++ {
		if err = slots[i].fetch(finder); maxBytes <= 0 {
			slots[i].fetched, slots[i].document = false, nil
		}
		maxBytes -= len(slots[i].document)
	}
	return errors.Join(err, finder.close())
}

func (s *slot) fetch(finder *finder) error {
	old, err := finder.find(s.storedKey)
	if s.prior, s.document = (prior{fetched: true, vanished: old.vanished, flaw: old.brand}), nil; old.document != nil {
		sum, sound := old.check(s.storedKey)
		s.existed, s.damaged, s.oldSum, s.oldBytes, s.document = true, !sound, sum, len(old.document), []byte{}
		if !sound {
			s.flaw = old.flaw(s.storedKey)
		}
		if s.needsBody {
			s.document = bytes.Clone(old.document)
		}
	}
	if s.paged = old.paged; s.deletes && !s.paged && err == nil {
		var hidden []byte
		hidden, err = finder.loaded.find(s.storedKey)
		s.paged = hidden != nil
	}
	return err
}

// store writes the keys that have changed.
func (u *update) store(w *workspace) {
	u.items = w.items
	for i := range w.slots {
		s := &w.slots[i]
		if !s.written {
			continue
		}
		t := u.tally(s.collection)
		if s.existed {
			t.Documents, t.Bytes, t.Sum = t.Documents-1, t.Bytes-int64(s.oldBytes), t.Sum-s.oldSum
		}
		if s.damaged && s.flaw != u.control.brand() {
			// The new document may be made from the damaged one, under a good checksum.
			u.set(damageSpace.of(s.storedKey), nil)
			u.taintChanges()
		} else if s.vanished && s.flaw == 0 {
			u.set(damageSpace.of(s.storedKey), overwroteVanished)
		}
		if s.document != nil {
			if u.addDocument(t, s.storedKey, s.document); !s.existed || s.paged {
				u.enrol(s.storedKey)
			}
		} else if s.existed || s.vanished {
			u.removeDocument(s.storedKey, s.paged)
		}
	}
}
