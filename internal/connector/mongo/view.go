package mongo

import (
	"context"
	"fmt"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/guard"
	"github.com/tidemark/tidemark/internal/core/record"
)

// view is the state and some tables' gates, as one read found them.
type view struct {
	state
	gates map[string]gate
	// wiping has every table whose wipe has begun and not ended.
	wiping []string
	// lockstep has the tables whose lanes may commit only together.
	lockstep []string
	// stamp is that of the latest barrier to have begun.
	stamp guard.Stamp
}

// scope is what a view holds beside the fence.
type scope struct {
	// tables are those whose gates it has.
	tables []*record.Table
	// lists asks for the state's lists, which grow with the number of tables.
	lists bool
}

func (s *Side) wipingID() string { return s.id("wiping", "") }

// view reads the present. Its transaction's commit proves that the primary was
// still one, and unlike a linearizable read does not wait for the journal's timer.
func (s *Side) view(ctx context.Context, tables ...*record.Table) (*view, error) {
	return s.viewOf(ctx, scope{tables: tables, lists: true})
}

func (s *Side) viewOf(ctx context.Context, of scope) (v *view, err error) {
	_, err = s.transact(ctx, forMigration, func(ctx context.Context, _ int) error {
		v, err = s.readScope(ctx, of)
		return err
	})
	return v, err
}

// readView reads the whole state from the context's transaction or snapshot.
func (s *Side) readView(ctx context.Context, tables ...*record.Table) (*view, error) {
	return s.readScope(ctx, scope{tables: tables, lists: true})
}

var withoutLists = doc("collections", 0, "users", 0, "past", 0)

func (s *Side) readScope(ctx context.Context, of scope) (*view, error) {
	ids := bson.A{stateID, s.wipingID(), s.guards.StampID()}
	for _, t := range of.tables {
		ids = append(ids, s.id("gate", t.Name))
	}
	filter, find := doc("_id", doc("$in", ids)), options.Find().SetBatchSize(int32(len(ids)+1))
	if !of.lists {
		find.SetProjection(withoutLists)
	}
	cursor, err := s.control.Find(ctx, filter, find)
	stored, err := all[bson.Raw](ctx, cursor, err)
	if err != nil {
		return nil, err
	}
	v := &view{gates: map[string]gate{}}
	for _, raw := range stored {
		if err := s.addTo(v, raw); err != nil {
			return nil, fmt.Errorf("collection %s: %w", s.control.Name(), err)
		}
	}
	return v, nil
}

func (s *Side) addTo(v *view, raw bson.Raw) error {
	if id := raw.Lookup("_id").StringValue(); id == s.wipingID() {
		var lists struct{ Tables, Lockstep []string }
		err := bson.Unmarshal(raw, &lists)
		v.wiping, v.lockstep = lists.Tables, lists.Lockstep
		return err
	} else if id == s.guards.StampID() {
		return raw.Lookup("at").Unmarshal(&v.stamp)
	} else if id != stateID {
		var g gate
		err := bson.Unmarshal(raw, &g)
		v.gates[id[len(s.id("gate", "")):]] = g
		return err
	}
	if format, _ := raw.Lookup("format").AsInt64OK(); format != formatVersion {
		return fmt.Errorf("format version %d is unknown; this Tidemark reads version %d", format, formatVersion)
	}
	err := bson.Unmarshal(raw, &v.state)
	if v.Migration == s.config.Migration { // Any writer can edit the lists, and Tidemark would then strip or shelve an earlier wave's collection.
		moved := func(name string) bool {
			_, earlier := s.config.MovedUsers[name]
			return earlier
		}
		v.Left, v.Departed = slices.DeleteFunc(v.Left, moved), slices.DeleteFunc(v.Departed, moved)
	}
	return err
}
