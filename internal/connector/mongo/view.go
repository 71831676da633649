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

func (d *database) wipingID() string { return d.id("wiping", "") }

// view reads the present. Its transaction's commit proves that the primary was
// still one, and unlike a linearizable read does not wait for the journal's timer.
func (d *database) view(ctx context.Context, tables ...*record.Table) (*view, error) {
	return d.viewOf(ctx, scope{tables: tables, lists: true})
}

func (d *database) viewOf(ctx context.Context, of scope) (v *view, err error) {
	_, err = d.transact(ctx, forMigration, func(ctx context.Context, _ int) error {
		v, err = d.readScope(ctx, of)
		return err
	})
	return v, err
}

// readView reads the whole state from the context's transaction or snapshot.
func (d *database) readView(ctx context.Context, tables ...*record.Table) (*view, error) {
	return d.readScope(ctx, scope{tables: tables, lists: true})
}

var withoutLists = doc("collections", 0, "users", 0, "past", 0)

func (d *database) readScope(ctx context.Context, of scope) (*view, error) {
	ids := bson.A{stateID, d.wipingID(), d.guards.StampID()}
	for _, t := range of.tables {
		ids = append(ids, d.id("gate", t.Name))
	}
	filter, find := doc("_id", doc("$in", ids)), options.Find().SetBatchSize(int32(len(ids)+1))
	if !of.lists {
		find.SetProjection(withoutLists)
	}
	cursor, err := d.control.Find(ctx, filter, find)
	stored, err := all[bson.Raw](ctx, cursor, err)
	if err != nil {
		return nil, err
	}
	v := &view{gates: map[string]gate{}}
	for _, raw := range stored {
		if err := d.addTo(v, raw); err != nil {
			return nil, fmt.Errorf("collection %s: %w", d.control.Name(), err)
		}
	}
	return v, nil
}

func (d *database) addTo(v *view, raw bson.Raw) error {
	if id := raw.Lookup("_id").StringValue(); id == d.wipingID() {
		var lists struct{ Tables, Lockstep []string }
		err := bson.Unmarshal(raw, &lists)
		v.wiping, v.lockstep = lists.Tables, lists.Lockstep
		return err
	} else if id == d.guards.StampID() {
		return raw.Lookup("at").Unmarshal(&v.stamp)
	} else if id != stateID {
		var g gate
		err := bson.Unmarshal(raw, &g)
		v.gates[id[len(d.id("gate", "")):]] = g
		return err
	}
	if format, _ := raw.Lookup("format").AsInt64OK(); format != formatVersion {
		return fmt.Errorf("format version %d is unknown; this Tidemark reads version %d", format, formatVersion)
	}
	err := bson.Unmarshal(raw, &v.state)
	if v.Migration == d.config.Migration { // Any writer can edit the lists, and Tidemark would then strip or shelve an earlier wave's collection.
		moved := func(name string) bool {
			_, earlier := d.config.MovedUsers[name]
			return earlier
		}
		v.Left, v.Departed = slices.DeleteFunc(v.Left, moved), slices.DeleteFunc(v.Departed, moved)
	}
	return err
}
