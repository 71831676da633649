package shape

import (
	"context"
	"maps"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo"

	"github.com/tidemark/tidemark/internal/connector/mongo/call"
	"github.com/tidemark/tidemark/internal/connector/mongo/store"
	"github.com/tidemark/tidemark/internal/core/record"
)

// A sharded cluster makes or alters some tens of collections a second, however many are asked for at once. This file
// keeps hundreds of those commands out of the start and the cutover: see journal/the-way-to-a-cutover-over-900-tables.md.

// ValidatesEarly reports whether the quiet tables' collections are made with the validators that a cutover needs.
func (s *Shaper) ValidatesEarly() bool { return s.Sharded() && len(s.Config.Placement.Quiet) > 0 }

// ValidatedLate returns the other collections. Only they lose their validators before an abort shelves them, where one does no harm.
func (s *Shaper) ValidatedLate() map[string]*store.Collection {
	late := maps.Clone(s.Tables)
	maps.DeleteFunc(late, func(_ string, c *store.Collection) bool {
		_, quiet := s.Config.Placement.Quiet[c.Table.Name]
		return quiet && s.ValidatesEarly()
	})
	return late
}

// firstValidators returns those that some tables' collections are to be made with. Only a copy that bypasses them can follow.
func (s *Shaper) firstValidators(ctx context.Context, tables []*record.Table) (map[*record.Table]bson.D, error) {
	if !s.ValidatesEarly() {
		return nil, nil
	}
	v, err := s.ViewOf(ctx, store.Scope{})
	if err != nil {
		return nil, err
	}
	validators, bypassed := map[*record.Table]bson.D{}, v.Bypass && v.StandingBy(s.Config.Migration) == nil
	for _, t := range tables {
		if _, quiet := s.Config.Placement.Quiet[t.Name]; quiet && bypassed {
			validators[t], _ = ValidatorUnder(s.CollectionOf(t), &v.State, store.RefusesUnfit, LateRules{})
		}
	}
	return validators, nil
}

// createValidated leaves a collection that exists as it is.
func (s *Shaper) createValidated(ctx context.Context, name string, validator bson.D) error {
	command := Rules(name, validator)
	command[0].Key = "create"
	_, err := store.Durably(ctx, s.DB, command)
	return store.Ignoring(err, store.CodeNamespaceExists)
}

// PutOffSmall leaves the small tables' collections to their first wipe, and returns the other tables.
// Until then replay passes over them, since a transaction fails on a collection that is not there.
func (s *Shaper) PutOffSmall(ctx context.Context) ([]*record.Table, error) {
	var small []string
	others := slices.DeleteFunc(slices.Clone(s.Config.Tables), func(t *record.Table) bool {
		_, listed := s.Config.Placement.Small[t.Name]
		if listed {
			small = append(small, t.Name)
		}
		return listed
	})
	if small == nil || s.Config.Restored {
		return s.Config.Tables, nil
	}
	late := false
	_, err := s.WithTicket(ctx, store.Ticketed{
		Admit: func(v *store.View) error {
			late = v.Prepared // The wipes may be over, and nothing would take the tables off the list.
			return v.In(s.Config.Migration)
		},
		Work: func(ctx context.Context) (err error) {
			if !late {
				_, err = s.Control.BulkWrite(ctx, []mongo.WriteModel{s.NoteWiping(small, false)})
			}
			return err
		},
	})
	return others, err
}

// NoteWiping lists tables for replay to pass over, or takes them off that list. A wipe
// would otherwise lose every conflict over a hot key, and never end.
func (s *Shaper) NoteWiping(tables []string, done bool) mongo.WriteModel {
	update := store.Doc("$addToSet", store.Doc("tables", store.Doc("$each", tables)))
	if done {
		update = store.Doc("$pullAll", store.Doc("tables", tables))
	}
	return mongo.NewUpdateOneModel().SetUpsert(!done).SetFilter(store.Doc("_id", s.WipingID())).SetUpdate(update)
}

// AwaitMaking waits for the collections that an interrupted copy has asked for, so that an abort finds them.
func (s *Shaper) AwaitMaking(ctx context.Context) error {
	if len(s.Config.Placement.Small) == 0 {
		return nil
	}
	return call.Await(ctx, s.Admin, store.Doc("desc", "CreateCollectionCoordinator", "ns", s.Namespaces()))
}

// neverMade reports whether an abort has come before a small table's collection. Its name is closed like the others.
func (s *Shaper) neverMade(st *store.State, name string) bool {
	if s.Tables[name] == nil {
		return false
	}
	_, small := s.Config.Placement.Small[s.Tables[name].Table.Name]
	return small && slices.Contains(st.Copies, copyNamed(store.CatalogEntry{}, name))
}
