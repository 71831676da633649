package replay

import (
	"context"
	"crypto/rand"
	"fmt"
	"path"
	"slices"
	"sync"
	"sync/atomic"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file keeps the keys that change while their table is staged. They lie in pages, beside their lane's cursor, and commit with it.

const (
	// A page has at most keysPerPage, and a lane takes at most pagesAtOnce of one table.
	keysPerPage, pagesAtOnce = 256, 128
	// A lane remembers between recentNotes and twice as many keys, and notes those again only if they are deleted.
	recentNotes = 2048
)

// page has the id M/notes/LABEL/LANE/ORDER, with the label of its store.Staging.
type page struct {
	ID    string `bson:"_id"`
	Place int64  `bson:"place"`
	Count int    `bson:"count"`
	Keys  []byte `bson:"keys"` // a record.Pack
	// Noted has the entryOf each key. Its name is store.NotedField.
	Noted [][]byte `bson:"noted,omitempty"`
	// Gone has those of Noted whose rows were deleted. A page that lacks the field may have any of them for that reason.
	Gone [][]byte `bson:"gone"`
}

// notebook is what a process remembers of the notes.
type notebook struct {
	// staged is from the view of the latest batch.
	staged atomic.Pointer[[]store.Staging]
	// recent has a *recentKeys for each side.Lane.
	recent sync.Map
}

// note is a key in one copy of a table.
type note struct {
	table      string
	generation int64
	key        string
}

// recentKeys are in pages that have been committed. No page goes while its table is loading.
type recentKeys struct {
	sync.Mutex
	newer, older map[note]bool
}

// has keeps a key that it is often asked for.
func (r *recentKeys) has(n note) bool {
	if r.older[n] && !r.newer[n] {
		r.add(n)
	}
	return r.newer[n]
}

func (r *recentKeys) add(n note) {
	if r.newer == nil || len(r.newer) >= recentNotes {
		r.newer, r.older = map[note]bool{}, r.newer
	}
	r.newer[n] = true
}

func (b *notebook) withRecent(lane side.Lane, do func(*recentKeys)) {
	stored, _ := b.recent.LoadOrStore(lane, new(recentKeys))
	r := stored.(*recentKeys)
	r.Lock()
	defer r.Unlock()
	do(r)
}

// remember takes in the notes of a batch that has committed.
func (b *notebook) remember(lane side.Lane, noted []note) {
	if len(noted) > 0 {
		b.withRecent(lane, func(r *recentKeys) {
			for _, n := range noted {
				r.add(n)
			}
		})
	}
}

// see takes in the records of a batch's view.
func (b *notebook) see(staged []store.Staging) {
	if before := b.staged.Swap(&staged); before != nil && len(*before) > 0 && len(staged) == 0 {
		b.recent.Clear()
	}
}

func (s *Receiver) notesOf(g store.Staging) string { return s.ID("notes", g.Label()+"/") }

// pagesOf starts the ids of a lane's pages.
func (s *Receiver) pagesOf(g store.Staging, lane side.Lane) string {
	return fmt.Sprint(s.notesOf(g), lane.Index, "/")
}

// shelfOf returns the collection that has a lane's pages.
func (s *Receiver) shelfOf(lane side.Lane) *mongo.Collection {
	if s.Guards.Lane(lane).AtHome() {
		return s.Control
	}
	return s.DB.Collection(s.NotesName())
}

func (s *Receiver) shelves() []*mongo.Collection {
	if s.Config.Placement.Shards == 0 {
		return []*mongo.Collection{s.Control}
	}
	return []*mongo.Collection{s.Control, s.DB.Collection(s.NotesName())}
}

func (s *Receiver) appendPages(pages []page, prefix string, lane side.Lane, batch side.Batch, all []record.Key, deleted func(record.Key) bool) []page {
	for keys := range slices.Chunk(all, keysPerPage) {
		p := page{ID: fmt.Sprintf("%s%016x%s", prefix, batch.To.Batches, rand.Text()[:12]), Place: s.Guards.PlaceOf(lane), Count: len(keys), Gone: [][]byte{}}
		for _, key := range keys {
			p.Keys, p.Noted = record.Pack(p.Keys).Append(key), append(p.Noted, entryOf(prefix, key))
			if deleted(key) {
				p.Gone = append(p.Gone, entryOf(prefix, key))
			}
		}
		pages = append(pages, p)
	}
	return pages
}

// keepNotes does a batch's work on the notes, in its transaction. It returns the changes that are to be written, and the notes that stand for the others.
func (s *Receiver) keepNotes(ctx context.Context, v *store.View, batch side.Batch, changes []side.Change) (rest []side.Change, noted []note, err error) {
	if len(s.Config.Placement.Staged) == 0 {
		return changes, nil, nil
	} else if err := s.refuseToStrandNotes(ctx, batch); err != nil {
		return nil, nil, err
	}
	s.notebook.see(v.Staged)
	pages := map[side.Lane][]page{}
	var taken []string
	for _, notes := range batch.Notes {
		var deleted func(record.Key) bool
		if changes, deleted, err = s.sparingLostRows(ctx, v, batch.Lane, notes, changes); err != nil {
			return nil, nil, err
		}
		taken, pages[batch.Lane] = append(taken, notes.Pages...), s.appendPages(pages[batch.Lane], path.Dir(notes.Pages[0])+"/", batch.Lane, batch, notes.Keys, deleted)
	}
	if len(taken) > 0 {
		// Notes that are gone may be an earlier copy's.
		result, err := s.shelfOf(batch.Lane).DeleteMany(ctx, store.Doc("_id", store.Doc("$in", taken), "place", s.Guards.PlaceOf(batch.Lane)))
		if err != nil {
			return nil, nil, err
		} else if int(result.DeletedCount) < len(taken) {
			return nil, nil, side.ErrCursorMoved
		}
	} else if err := s.revokeDeletions(ctx, v, batch.To.Wide, changes); err != nil {
		return nil, nil, err
	}
	rest, noted = s.divert(v, batch, changes, pages)
	for lane, some := range pages {
		if len(some) == 0 {
			continue
		} else if _, err := s.shelfOf(lane).InsertMany(ctx, some); err != nil {
			return nil, nil, err
		}
	}
	if len(batch.Notes) > 0 { // Its partial changes are those that were passed over.
		return rest, noted, nil
	}
	rest, err = s.withoutStalePatches(ctx, v, batch.To.Wide, rest)
	return rest, noted, err
}

// divert turns the changes of the tables that are loading into pages.
func (s *Receiver) divert(v *store.View, batch side.Batch, changes []side.Change, pages map[side.Lane][]page) (rest []side.Change, noted []note) {
	loading := map[string]store.Staging{}
	for _, g := range v.Staged {
		if g.Stage == store.Loading {
			loading[g.Table] = g
		}
	}
	if len(loading) == 0 {
		return changes, nil
	}
	type shelf struct {
		table string
		lane  side.Lane
	}
	keys, deleted := map[shelf][]record.Key{}, map[note]bool{}
	s.notebook.withRecent(batch.Lane, func(recent *recentKeys) {
		for _, c := range changes {
			g, staged := loading[c.Table.Name]
			if !staged {
				rest = append(rest, c)
				continue
			}
			n := note{g.Table, g.Generation, string(c.Key)}
			if deleted[n] = c.Kind == side.Delete; deleted[n] || !recent.has(n) {
				to := shelf{g.Table, batch.Lane}
				if len(batch.With) > 0 {
					to.lane.Index = s.laneUnder(batch.To.Wide, c).Index
				}
				noted, keys[to] = append(noted, n), append(keys[to], c.Key)
			}
		}
	})
	for to, some := range keys {
		g := loading[to.table]
		pages[to.lane] = s.appendPages(pages[to.lane], s.pagesOf(g, to.lane), to.lane, batch, some, func(key record.Key) bool {
			return deleted[note{g.Table, g.Generation, string(key)}]
		})
	}
	return rest, noted
}

// landed returns the records whose notes are due.
func (s *Receiver) landed() []store.Staging {
	staged := s.notebook.staged.Load()
	if staged == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(*staged), func(g store.Staging) bool { return g.Stage != store.Landed })
}

// Landed implements side.Stager.
func (s *Receiver) Landed() (tables []*record.Table) {
	for _, g := range s.landed() {
		if i := slices.IndexFunc(s.Config.Tables, func(t *record.Table) bool { return t.Name == g.Table }); i >= 0 {
			tables = append(tables, s.Config.Tables[i])
		}
	}
	return tables
}

// Notes implements side.Stager.
func (s *Receiver) Notes(ctx context.Context, lane side.Lane, t *record.Table, after string, most int) (side.Notes, error) {
	notes, landed := side.Notes{Table: t}, s.landed()
	at := slices.IndexFunc(landed, func(g store.Staging) bool { return g.Table == t.Name })
	if at < 0 {
		return notes, nil
	}
	ids := append(store.Under(s.pagesOf(landed[at], lane)), bson.E{Key: "$gt", Value: after})
	filter := store.Doc("_id", ids, "place", s.Guards.PlaceOf(lane))
	found, err := s.shelfOf(lane).Find(ctx, filter, options.Find().SetProjection(store.Doc(store.NotedField, 0, goneField, 0)).SetHint(byID).SetLimit(int64(min(most, pagesAtOnce))).SetBatchSize(pagesAtOnce+1))
	pages, err := store.All[page](ctx, found, err)
	seen := map[string]bool{}
	for i := 0; i < len(pages) && len(notes.Keys) < most && err == nil; i++ {
		notes.Pages = append(notes.Pages, pages[i].ID)
		for pack := record.Pack(pages[i].Keys); len(pack) > 0 && err == nil; {
			var key []byte
			if key, pack, err = pack.Next(); !seen[string(key)] {
				seen[string(key)], notes.Keys = true, append(notes.Keys, key)
			}
		}
	}
	return notes, err
}

// byID keeps a query from the index of the field "place", under which a shard has all its pages.
var byID = store.Doc("_id", 1)

// hasNotes reads in a transaction, whose commit proves that no deposed primary has answered.
func (s *Receiver) hasNotes(ctx context.Context, staged []store.Staging) (left bool, err error) {
	var ranges bson.A
	for _, g := range staged {
		ranges = append(ranges, store.Doc("_id", store.Under(s.notesOf(g))))
	}
	_, err = s.Transact(ctx, store.ForMigration, func(ctx context.Context, _ int) error {
		left = false
		for _, shelf := range s.shelves() {
			err := shelf.FindOne(ctx, store.Doc("$or", ranges), options.FindOne().SetProjection(store.IDOnly)).Err()
			if left = err == nil; left || store.IgnoringErr(err, mongo.ErrNoDocuments) != nil {
				return err
			}
		}
		return nil
	})
	return left, err
}

func (s *Receiver) countNotes(ctx context.Context, g store.Staging) (count int64, _ error) {
	for _, shelf := range s.shelves() {
		found, err := shelf.Aggregate(ctx, bson.A{
			store.Doc("$match", store.Doc("_id", store.Under(s.notesOf(g)))), store.Doc("$group", store.Doc("_id", nil, "count", store.Doc("$sum", "$count"))),
		})
		sums, err := store.All[struct{ Count int64 }](ctx, found, err)
		if err != nil {
			return 0, err
		} else if len(sums) > 0 {
			count += sums[0].Count
		}
	}
	return count, nil
}

// dropNotes is for a copy that has been given up, and so does no harm when it is late.
func (s *Receiver) dropNotes(ctx context.Context, g store.Staging) error {
	return s.Unblocked(ctx, store.AbandonedAfter, func() error {
		return store.InParallel(ctx, s.shelves(), func(ctx context.Context, shelf *mongo.Collection) error {
			_, err := shelf.DeleteMany(ctx, store.Doc("_id", store.Under(s.notesOf(g))))
			return err
		})
	})
}
