package store

import (
	"context"
	"fmt"
	"slices"

	"go.mongodb.org/mongo-driver/v2/bson"
	"go.mongodb.org/mongo-driver/v2/mongo/options"

	"github.com/tidemark/tidemark/internal/connector/mongo/guard"
	"github.com/tidemark/tidemark/internal/core/record"
)

// View is the state and some tables' gates, as one read found them.
type View struct {
	State
	Gates map[string]Gate
	// Markings has an entry for each of Gates.
	Markings map[string]Marking
	// Wiping has the tables that replay passes over: from the start of their wipe, as a rule until their gate opens.
	Wiping []string
	// Lockstep has the tables whose lanes may commit only together.
	Lockstep []string
	// Staged has a record for each table that is staged, until its notes are settled.
	Staged []Staging
	// Stamp is that of the latest barrier to have begun.
	Stamp guard.Stamp
}

// Scope is what a view holds beside the fence.
type Scope struct {
	// Tables are those whose gates it has.
	Tables []*record.Table
	// Lists asks for the state's lists, which grow with the number of tables.
	Lists bool
}

// WipingID is the id of the document that lists the tables being wiped.
func (s *Store) WipingID() string { return s.ID("wiping", "") }

// View reads the present. Its transaction's commit proves that the primary was
// still one, and unlike a linearizable read does not wait for the journal's timer.
func (s *Store) View(ctx context.Context, tables ...*record.Table) (*View, error) {
	return s.ViewOf(ctx, Scope{Tables: tables, Lists: true})
}

// ViewOf reads a scope in a transaction of its own.
func (s *Store) ViewOf(ctx context.Context, of Scope) (v *View, err error) {
	_, err = s.Transact(ctx, ForMigration, func(ctx context.Context, _ int) error {
		v, err = s.ReadScope(ctx, of)
		return err
	})
	return v, err
}

// ReadView reads the whole state from the context's transaction or snapshot.
func (s *Store) ReadView(ctx context.Context, tables ...*record.Table) (*View, error) {
	return s.ReadScope(ctx, Scope{Tables: tables, Lists: true})
}

var withoutLists = Doc("collections", 0, "users", 0, "past", 0)

// ReadScope reads the state and the gates of a scope, within the caller's transaction.
func (s *Store) ReadScope(ctx context.Context, of Scope) (*View, error) {
	ids := bson.A{StateID, s.WipingID(), s.Guards.StampID()}
	for _, t := range of.Tables {
		ids = append(ids, s.ID("gate", t.Name))
	}
	filter, find := Doc("_id", Doc("$in", ids)), options.Find().SetBatchSize(int32(len(ids)+1))
	if !of.Lists {
		find.SetProjection(withoutLists)
	}
	cursor, err := s.Control.Find(ctx, filter, find)
	stored, err := All[bson.Raw](ctx, cursor, err)
	if err != nil {
		return nil, err
	}
	v := &View{Gates: map[string]Gate{}}
	for _, raw := range stored {
		if err := s.AddTo(v, raw); err != nil {
			return nil, fmt.Errorf("collection %s: %w", s.Control.Name(), err)
		}
	}
	return v, nil
}

// AddTo decodes one document of the control collection into a view.
func (s *Store) AddTo(v *View, raw bson.Raw) error {
	if id := raw.Lookup("_id").StringValue(); id == s.WipingID() {
		var lists struct {
			Tables, Lockstep []string
			Staged           []Staging
		}
		err := bson.Unmarshal(raw, &lists)
		v.Wiping, v.Lockstep, v.Staged = lists.Tables, lists.Lockstep, lists.Staged
		return err
	} else if id == s.Guards.StampID() {
		return raw.Lookup("at").Unmarshal(&v.Stamp)
	} else if id != StateID {
		var g Gate
		err := bson.Unmarshal(raw, &g)
		table := id[len(s.ID("gate", "")):]
		if v.Markings == nil {
			v.Markings = map[string]Marking{}
		}
		v.Gates[table], v.Markings[table] = g, markingOf(raw)
		return err
	}
	if format, _ := raw.Lookup("format").AsInt64OK(); format != FormatVersion {
		return fmt.Errorf("format version %d is unknown; this Tidemark reads version %d", format, FormatVersion)
	}
	err := bson.Unmarshal(raw, &v.State)
	if v.Migration == s.Config.Migration { // Any writer can edit the lists, and Tidemark would then strip or shelve an earlier wave's collection.
		moved := func(name string) bool {
			_, earlier := s.Config.MovedUsers[name]
			return earlier
		}
		v.Left, v.Departed = slices.DeleteFunc(v.Left, moved), slices.DeleteFunc(v.Departed, moved)
	}
	return err
}
