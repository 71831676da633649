package replay

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"maps"
	"math"
	"path"
	"slices"
	"sync"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/documents"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/placement"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// This file lists the keys that a batch has marked, so that nothing has to search a large collection for them, and removes the marks.

const (
	// keysPerList keeps a list well within a document, and is about what one transaction removes.
	keysPerList = 1000
	// So many lists, of so many bytes, are read before their marks are removed.
	listsAtOnce, listBytesAtOnce = 8192, 8 << 20
	// allRounds stands for every marker, and the stubs too.
	allRounds = math.MaxInt64
)

// markList lies beside its lane's cursor, so that the batch stays on one shard. An earlier release kept all at home.
type markList struct {
	ID    string `bson:"_id"`
	Place int64  `bson:"place"`
	Lane  *int   `bson:"lane,omitempty"` // unless it is at home
	Keys  []byte `bson:"keys"`           // a record.Pack
}

// marked is the keys of a batch's new markers or stubs in one table.
type marked map[markKind][]record.Key

type markKind struct {
	table *record.Table
	stubs bool
}

func (s *Receiver) listsOf(t *record.Table) string {
	return s.ID("marks", hex.EncodeToString([]byte(t.Name))+"/")
}

// listsOfRound starts the ids of the lists of markers. Its zero sorts before the letters and digits of rand.Text, which start all others.
func (s *Receiver) listsOfRound(t *record.Table, round int64) string {
	return fmt.Sprintf("%s0%016x", s.listsOf(t), round)
}

// listsBefore matches a table's lists of the rounds before one.
func (s *Receiver) listsBefore(t *record.Table, round int64) bson.D {
	if round == allRounds {
		return store.Doc("_id", store.Under(s.listsOf(t)))
	}
	return store.Doc("_id", store.Doc("$gte", s.listsOf(t), "$lt", s.listsOfRound(t, round)))
}

func (s *Receiver) listMarks(ctx context.Context, v *store.View, lane side.Lane, all marked) error {
	lists := map[bool][]markList{}
	for kind, keys := range all {
		marking, prefix := v.Markings[kind.table.Name], s.listsOf(kind.table)
		if !kind.stubs {
			prefix = s.listsOfRound(kind.table, marking.Round)
		}
		away := marking.Beside && !s.Guards.Lane(lane).AtHome()
		for some := range slices.Chunk(keys, keysPerList) {
			list := markList{ID: prefix + rand.Text()}
			if away {
				list.Place, list.Lane = s.Guards.PlaceOf(lane), &lane.Index
			}
			for _, key := range some {
				list.Keys = record.Pack(list.Keys).Append(key)
			}
			lists[away] = append(lists[away], list)
		}
	}
	for away, some := range lists {
		if _, err := s.listShelf(away).InsertMany(ctx, some); err != nil {
			return err
		}
	}
	return nil
}

func (s *Receiver) listShelf(away bool) *mongo.Collection {
	if away {
		return s.DB.Collection(s.NotesName())
	}
	return s.Control
}

// removal is the lists that one transaction deals with.
type removal struct {
	table *record.Table
	shard int
	place int64
	ids   []string
	keys  []record.Key
}

// RemoveMarks removes all the markers and stubs of some tables, for as long as admit allows. It passes over a table for store.ErrGateMoved.
func (s *Receiver) RemoveMarks(ctx context.Context, tables []*record.Table, admit func(*record.Table, *store.View) error) error {
	before := map[*record.Table]int64{}
	for _, t := range tables {
		before[t] = allRounds
	}
	return s.removeMarks(ctx, before, admit)
}

// removeMarks removes each table's markers of the rounds before some round.
func (s *Receiver) removeMarks(ctx context.Context, before map[*record.Table]int64, admit func(*record.Table, *store.View) error) error {
	for len(before) > 0 {
		removals, err := s.findRemovals(ctx, before)
		if err != nil || len(removals) == 0 {
			return err
		}
		var moved sync.Map
		err = store.InParallel(ctx, removals, func(ctx context.Context, r removal) error {
			err := s.unmark(ctx, r, before[r.table], admit)
			if errors.Is(err, store.ErrGateMoved) {
				moved.Store(r.table, true)
			} else if err != nil {
				return fmt.Errorf("remove the markers of table %q: %w", r.table.Name, err)
			}
			return nil
		})
		if err != nil {
			return err
		}
		maps.DeleteFunc(before, func(t *record.Table, _ int64) bool {
			_, gone := moved.Load(t)
			return gone
		})
	}
	return nil
}

// findRemovals reads in a transaction, whose commit proves that no deposed primary has answered.
func (s *Receiver) findRemovals(ctx context.Context, before map[*record.Table]int64) (removals []removal, _ error) {
	var ranges bson.A
	tables := map[string]*record.Table{}
	for t, round := range before {
		ranges, tables[s.listsOf(t)] = append(ranges, s.listsBefore(t, round)), t
	}
	var lists []markList
	_, err := s.Transact(ctx, store.ForMigration, func(ctx context.Context, _ int) (err error) {
		lists = nil
		for _, shelf := range s.shelves() {
			if lists, err = appendLists(ctx, lists, shelf, store.Doc("$or", ranges)); err != nil {
				return err
			}
		}
		return nil
	})
	type shelf struct {
		table *record.Table
		shard int
	}
	latest := map[shelf]int{}
	for i := 0; i < len(lists) && err == nil; i++ {
		list, at := lists[i], shelf{tables[path.Dir(lists[i].ID)+"/"], placement.Home}
		if list.Lane != nil {
			at.shard = placement.ShardOfLane(s.Config.Placement, *list.Lane)
		}
		if n, begun := latest[at]; !begun || len(removals[n].keys) >= keysPerList {
			latest[at], removals = len(removals), append(removals, removal{table: at.table, shard: at.shard, place: list.Place})
		}
		r := &removals[latest[at]]
		r.ids = append(r.ids, list.ID)
		for pack := record.Pack(list.Keys); len(pack) > 0 && err == nil; {
			var key []byte
			key, pack, err = pack.Next()
			r.keys = append(r.keys, key)
		}
	}
	return removals, err
}

func appendLists(ctx context.Context, lists []markList, shelf *mongo.Collection, filter bson.D) ([]markList, error) {
	found, err := shelf.Find(ctx, filter, options.Find().SetHint(byID).SetLimit(listsAtOnce).SetBatchSize(listsAtOnce/8))
	if err != nil {
		return nil, err
	}
	defer found.Close(ctx)
	for size := 0; size < listBytesAtOnce && found.Next(ctx); size += len(found.Current) {
		var list markList
		if err := found.Decode(&list); err != nil {
			return nil, err
		}
		lists = append(lists, list)
	}
	return lists, found.Err()
}

// unmark leaves a key that has since got a row, or a marker of a later round, which has its own list.
func (s *Receiver) unmark(ctx context.Context, r removal, before int64, admit func(*record.Table, *store.View) error) error {
	marks, lists := documents.MarkersBefore(before), store.Doc("_id", store.Doc("$in", r.ids))
	if before == allRounds {
		marks = documents.AnyMark
	}
	away := r.shard != placement.Home
	if away {
		lists = append(lists, bson.E{Key: "place", Value: r.place})
	}
	return s.Run(ctx, store.Guarded{
		AtHome: !away, Scope: store.Scope{Tables: []*record.Table{r.table}}, Refused: side.ErrNotPrepared,
		Admit: func(v *store.View) error { return admit(r.table, v) },
		Work: func(ctx context.Context, v *store.View) error {
			if err := store.Held(s.Guards.Ticket(r.shard).Touch(ctx, v.Stamp)); err != nil {
				return err
			}
			if err := s.CollectionOf(r.table).DeleteWhere(ctx, r.keys, marks); err != nil {
				return err
			}
			_, err := s.listShelf(away).DeleteMany(ctx, lists)
			return err
		},
	})
}
