package shape

import (
	"context"
	"fmt"
	"reflect"
	"slices"

	"github.com/zeebo/xxh3"
	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/mapping"
)

// roster names the indexes of a table whose indexes have changed. MongoDB cannot refuse a late drop. So a name is
// first given up here, in a transaction that an old plan cannot commit, and is never used again.
type roster struct {
	Collection string
	Indexes    []listing
}

// listing is an index that has been asked for, whether or not it exists.
type listing struct {
	// Name lacks the ending of a unique index.
	Name   string
	Unique bool
	// Form is a digest of its key and options.
	Form    string
	GivenUp bool `bson:"givenUp"`
}

func formOf(index mapping.Index) string {
	return fmt.Sprintf("%016x", xxh3.HashString(fmt.Sprint(index.Unique, index.Options)))
}

func (l listing) is(index mapping.Index) bool { return !l.GivenUp && l.Form == formOf(index) }

func (l listing) names(name string) bool {
	return standsFor(name, mapping.Index{Name: l.Name, Unique: l.Unique})
}

// enter lists the indexes that are new, and returns all under the names that they have here.
func (r *roster) enter(indexes []mapping.Index) []mapping.Index {
	named := slices.Clone(indexes)
	for i, index := range indexes {
		at := slices.IndexFunc(r.Indexes, func(l listing) bool { return l.is(index) })
		if at < 0 {
			entry := listing{Name: index.Name, Unique: index.Unique, Form: formOf(index)}
			for n := 2; slices.ContainsFunc(r.Indexes, func(l listing) bool { return l.Name == entry.Name && l.Unique == entry.Unique }); n++ {
				entry.Name = fmt.Sprint(index.Name, ".v", n)
			}
			at, r.Indexes = len(r.Indexes), append(r.Indexes, entry)
		}
		named[i].Name = r.Indexes[at].Name
	}
	return named
}

// giveUp gives up the names of all but the wanted indexes, and those that must stay for now.
func (r *roster) giveUp(wanted []mapping.Index, stays func(listing) bool) {
	for i, l := range r.Indexes {
		r.Indexes[i].GivenUp = l.GivenUp || !slices.ContainsFunc(wanted, l.is) && !stays(l)
	}
}

func (r *roster) hasGivenUp(name string) bool {
	return slices.ContainsFunc(r.Indexes, func(l listing) bool { return l.GivenUp && l.names(name) })
}

// readRoster returns an empty one for a table whose indexes have never changed.
func (s *Shaper) readRoster(ctx context.Context, c *store.Collection) (r roster, err error) {
	r.Collection = c.Table.Collection
	err = s.Control.FindOne(ctx, store.Doc("_id", s.ID("indexes", c.Table.Collection))).Decode(&r)
	return r, call.IgnoringError(err, mongo.ErrNoDocuments)
}

// changeRoster stores what change makes of a roster, and drops the indexes that it has given up.
func (s *Shaper) changeRoster(ctx context.Context, c *store.Collection, change func(*roster, *store.State)) error {
	var st *store.State
	var r roster
	_, err := s.WithTicket(ctx, store.Ticketed{
		Admit: func(v *store.View) error {
			st = &v.State
			return v.In(s.Config.Migration)
		},
		Work: func(ctx context.Context) (err error) {
			if r, err = s.readRoster(ctx, c); err != nil {
				return err
			}
			before := slices.Clone(r.Indexes)
			if change(&r, st); !reflect.DeepEqual(before, r.Indexes) {
				_, err = s.Control.ReplaceOne(ctx, store.Doc("_id", s.ID("indexes", c.Table.Collection)), r, options.Replace().SetUpsert(true))
			}
			return err
		},
	})
	if err != nil {
		return err
	}
	return s.dropIndexes(ctx, c.Name(), r.hasGivenUp)
}

// EnterNamesakes lists the indexes that a restore has brought back under a planned name, on other fields. The next makeWay gives them up again.
func (s *Shaper) EnterNamesakes(ctx context.Context, c *store.Collection) error {
	built, err := s.BuiltIndexes(ctx, c)
	planned := IndexPlan(c).Indexes
	built = slices.DeleteFunc(built, func(b BuiltIndex) bool {
		return !slices.ContainsFunc(planned, func(index mapping.Index) bool {
			return !index.Unique && index.Name == b.Name && !slices.EqualFunc(keyOf(index), b.Key, func(want, has bson.E) bool { return want.Key == has.Key })
		})
	})
	if err != nil || len(built) == 0 {
		return err
	}
	return s.changeRoster(ctx, c, func(r *roster, _ *store.State) {
		for _, b := range built {
			if !slices.ContainsFunc(r.Indexes, func(l listing) bool { return l.names(b.Name) }) {
				r.Indexes = append(r.Indexes, listing{Name: b.Name})
			}
		}
	})
}

// DropGivenUp drops whatever a late build has made under a name that is given up.
func (s *Shaper) DropGivenUp(ctx context.Context) error {
	found, err := s.Control.Find(ctx, store.Doc("_id", store.Under(s.ID("indexes", "")), "indexes.givenUp", true))
	rosters, err := store.All[roster](ctx, found, err)
	if err != nil {
		return err
	}
	return store.InParallel(ctx, rosters, func(ctx context.Context, r roster) error {
		return s.dropIndexes(ctx, s.NameOf(r.Collection), r.hasGivenUp)
	})
}

// AdmitStep lets a step's work go on until another caller has finished it.
func (s *Shaper) AdmitStep(c *store.Collection, step store.Gate) func(*store.View) error {
	return func(v *store.View) error {
		if err := v.StandingBy(s.Config.Migration); err != nil || v.Gates[c.Table.Name] == step {
			return err
		}
		return store.ErrGateMoved
	}
}
