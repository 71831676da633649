package plan

import (
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
)

// A plan's Tables belong to whichever side is live. Any other table that the cluster knows of has settled on one side, and has one Owned.
// A finish, an abort and a leave each give some tables an owner, and the next wave takes those records over.

// Owned is the record of a table that has settled.
type Owned struct {
	Name string `json:"name"`
	// Table has its identity and its mapping. It is nil for a collection that a live target has kept for plain drivers.
	Table *record.Table `json:"table,omitempty"`
	Owner side.Role     `json:"owner"`
	// Store is the spec.Place of the target that has the Table: the plan's own, or one of its Stores. The source is always the plan's.
	Store string `json:"store,omitempty"`
	// Migration is the one in which it settled, if that is known.
	Migration string `json:"migration,omitempty"`
	// Users are those whose rights bound the gateways. On a target none do if it is empty, and the latest migration's if it is nil.
	Users []string `json:"users"`
	// Closed names those of the table and its embedded ones that the plan's source did not have open at the start.
	// The others have been reopened, or came from another source.
	Closed []string `json:"closed,omitempty"`
}

// Store is a target to which earlier migrations have moved tables.
type Store struct {
	Endpoint  spec.Endpoint  `json:"endpoint"`
	Placement side.Placement `json:"placement,omitzero"`
	// Place is that which it has for the witnesses.
	Place string `json:"place,omitempty"`
}

func (o Owned) isMoved() bool { return o.Owner == side.Target && o.Table != nil }

// Settle gives a table its record, in place of any that it has. Like all that follows, it changes nothing that p shares.
func (p *Plan) Settle(o Owned) {
	p.Unsettle(func(old Owned) bool { return old.Name == o.Name })
	p.Settled = append(p.Settled, o)
}

// Unsettle removes the records that match.
func (p *Plan) Unsettle(match func(Owned) bool) {
	p.Settled = slices.DeleteFunc(slices.Clone(p.Settled), match)
}

// OwnedBy names the settled tables that a side serves, with their embedded ones.
func (p *Plan) OwnedBy(role side.Role) (names []string) {
	for _, o := range p.Settled {
		if o.Owner == role && o.Table == nil {
			names = append(names, o.Name)
		} else if o.Owner == role {
			names = append(names, record.Names(o.Table.Family())...)
		}
	}
	return names
}

func (p *Plan) tablesWhere(match func(Owned) bool) (tables []*record.Table) {
	for _, o := range p.Settled {
		if o.Table != nil && match(o) {
			tables = append(tables, o.Table)
		}
	}
	return tables
}

// onTarget returns a test of whether an earlier migration has moved a table to the plan's own target.
func (p *Plan) onTarget() func(Owned) bool {
	store := spec.Place(p.File.Target.URL)
	return func(o Owned) bool { return o.isMoved() && o.Store == store }
}

// Moved returns the tables that earlier migrations have moved to the plan's own target.
func (p *Plan) Moved() []*record.Table { return p.tablesWhere(p.onTarget()) }

// HasMoved reports whether there are any.
func (p *Plan) HasMoved() bool {
	return len(p.Settled) > 0 && slices.ContainsFunc(p.Settled, p.onTarget())
}

// MovedAnywhere returns those of every target.
func (p *Plan) MovedAnywhere() []*record.Table { return p.tablesWhere(Owned.isMoved) }

// MovedNames names those, with their embedded ones.
func (p *Plan) MovedNames() []string { return record.Names(record.WithEmbedded(p.MovedAnywhere())) }

func (p *Plan) movedUsers() (users map[string][]string) {
	onTarget := p.onTarget()
	for _, o := range p.Settled {
		if onTarget(o) && o.Users != nil {
			if users == nil {
				users = map[string][]string{}
			}
			users[o.Table.Collection] = o.Users
		}
	}
	return users
}

// Closed names the tables that earlier migrations have left closed on the source.
func (p *Plan) Closed() (names []string) {
	for _, o := range p.Settled {
		names = append(names, o.Closed...)
	}
	return names
}

// NoteClosed says which of the moved tables those are.
func (p *Plan) NoteClosed(names []string) {
	p.Settled = slices.Clone(p.Settled)
	for i, o := range p.Settled {
		if o.isMoved() {
			p.Settled[i].Closed = slices.DeleteFunc(record.Names(o.Table.Family()), func(name string) bool { return !slices.Contains(names, name) })
		}
	}
}

// Elsewhere returns a plan for each of the Stores that has tables, latest first. It has that store as its target, and only its tables.
func (p *Plan) Elsewhere() (parts []*Plan) {
	for _, store := range p.Stores {
		part := &Plan{File: spec.File{Target: store.Endpoint}, Placement: store.Placement, TargetPlace: store.Place, Settled: p.Settled}
		onTarget := part.onTarget()
		if part.Unsettle(func(o Owned) bool { return !onTarget(o) }); len(part.Settled) > 0 {
			parts = append(parts, part)
		}
	}
	return parts
}

// ForgetElsewhere has no other target serve a table's name, which is now the source's.
func (p *Plan) ForgetElsewhere(t *record.Table) {
	onTarget := p.onTarget()
	p.Unsettle(func(o Owned) bool { return o.Name == t.Name && o.isMoved() && !onTarget(o) })
}

// Exclude takes a planned table out of the file, and has the gateways go on serving it from the source.
func (p *Plan) Exclude(t *record.Table) {
	p.LeaveOnSource(t)
	p.File.ExcludeTables = slices.Concat(p.File.ExcludeTables, record.Names(t.Family()))
	p.Settle(Owned{Name: t.Name, Table: t, Owner: side.Source, Migration: p.Migration, Users: p.File.Source.AppUsers})
}

// LeaveOnSource notes that a table stays there, unless it is a schema tool's.
func (p *Plan) LeaveOnSource(t *record.Table) {
	if spec.ToolTables([]*record.Table{t}) == nil {
		p.Partial = new(true)
	}
}

// LeavesTables reports whether Partial is known to hold.
func (p *Plan) LeavesTables() bool { return p.Partial != nil && *p.Partial }

// ExcludeDropped is Exclude for a table that the source no longer has. It may stay on a live target.
func (p *Plan) ExcludeDropped(table string, stays bool) {
	if p.File.ExcludeTables = append(slices.Clip(p.File.ExcludeTables), table); stays {
		p.LeaveOnTarget(table)
	}
}

// LeaveOnTarget notes that a collection with no table stays there.
func (p *Plan) LeaveOnTarget(name string) {
	if !slices.ContainsFunc(p.Settled, func(o Owned) bool { return o.Name == name && o.isMoved() }) {
		p.Settled = append(slices.Clip(p.Settled), Owned{Name: name, Owner: side.Target, Migration: p.Migration})
	}
}

// HasLeft reports whether a table has left the plan's own migration for the source.
func (p *Plan) HasLeft(o Owned) bool {
	return o.Owner == side.Source && o.Migration == p.Migration && p.Migration != ""
}

// LeftTables returns those that have.
func (p *Plan) LeftTables() []*record.Table { return p.tablesWhere(p.HasLeft) }

// Ended returns what the next wave takes over once p's migration has ended with a side live: a plan with no tables
// of its own and no target, in which p's have settled. Any earlier record of one of those has been undone.
func (p *Plan) Ended(live side.Role) *Plan {
	target, own := p.Config(side.Target), record.Names(record.WithEmbedded(p.Tables))
	ended := &Plan{Settled: p.Settled, Stores: slices.Concat([]Store{{p.File.Target, p.Placement, target.Place}}, p.Stores)}
	ended.Unsettle(func(o Owned) bool { return o.Table != nil && slices.Contains(own, o.Name) })
	for _, t := range p.Tables {
		o := Owned{Name: t.Name, Table: t, Owner: live, Migration: p.Migration, Users: p.File.Source.AppUsers}
		if live == side.Target {
			o.Store, o.Users = spec.Place(p.File.Target.URL), append([]string{}, target.GatewayUsers()...)
		}
		ended.Settled = append(ended.Settled, o)
	}
	ended.NoteClosed(nil) // That is known only of one source.
	// A built-in source serves its tables without a record.
	ended.Unsettle(func(o Owned) bool { return o.Owner == side.Source && o.Table.Columns[0].Native == "" })
	return ended
}

// Inherit has a new plan take over one of the parts that an Ended plan has Elsewhere. If here is set, that store is its own target.
func (p *Plan) Inherit(part *Plan, here bool) {
	store := spec.Place(part.File.Target.URL)
	if here {
		store, p.TargetPlace = spec.Place(p.File.Target.URL), part.TargetPlace
	} else {
		p.Stores = append(p.Stores, Store{part.File.Target, part.Placement, part.TargetPlace})
	}
	for _, o := range part.Settled {
		o.Store = store
		p.Settled = append(p.Settled, o)
	}
}
