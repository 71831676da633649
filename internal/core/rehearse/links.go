package rehearse

import (
	"context"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// mostGenerations ends a chain of rows that each refer to the one before.
	mostGenerations = 64
	keysPerLookup   = 500
)

// link is a foreign key to the primary key of a table that has a collection.
type link struct {
	name          string
	child, parent *record.Table
	// columns are the child's, in the order of the parent's key.
	columns []int
	// wants has, for each key that is referred to, the key of one row that does.
	wants map[string]string
}

// links keeps track of which rows are there, and which are referred to.
type links struct {
	all     []*link
	byChild map[*record.Table][]*link
	// held has the keys of the tables that are referred to.
	held map[*record.Table]map[string]bool
	// others names the foreign keys that cannot be followed.
	others []string
}

func linksOf(roots []*record.Table) *links {
	l, byName := &links{byChild: map[*record.Table][]*link{}, held: map[*record.Table]map[string]bool{}}, map[string]*record.Table{}
	for _, t := range roots {
		byName[t.Name] = t
	}
	for _, root := range roots {
		for _, t := range root.Family() {
			for _, r := range t.References {
				name, parent := r.Name+" of "+t.Name, byName[r.Parent]
				if embedsAlong(root, t, r) {
					continue
				} else if columns := inKeyOrder(t, r, parent); columns == nil {
					l.others = append(l.others, name)
				} else {
					k := &link{name: name, child: t, parent: parent, columns: columns, wants: map[string]string{}}
					l.all, l.byChild[t], l.held[parent] = append(l.all, k), append(l.byChild[t], k), map[string]bool{}
				}
			}
		}
	}
	return l
}

// embedsAlong reports whether a foreign key is the one that holds a table in its parent's document.
func embedsAlong(root, t *record.Table, r record.Reference) bool {
	return slices.ContainsFunc(root.Family(), func(parent *record.Table) bool {
		return slices.ContainsFunc(parent.Columns, func(c record.Column) bool {
			return c.Embeds != nil && c.Embeds.Table == t && c.Embeds.Via == r.Name
		})
	})
}

// inKeyOrder is nil unless the columns hold the parent's key as the parent does.
func inKeyOrder(t *record.Table, r record.Reference, parent *record.Table) (columns []int) {
	if parent == nil || len(parent.Key) != len(r.Columns) {
		return nil
	}
	for _, k := range parent.Key {
		i := slices.Index(r.ParentColumns, parent.Columns[k].Name)
		if i < 0 || t.Columns[r.Columns[i]].Type != parent.Columns[k].Type {
			return nil
		}
		columns = append(columns, r.Columns[i])
	}
	return columns
}

// note takes a row that the scratch database has.
func (l *links) note(t *record.Table, e side.Entry) {
	if held := l.held[t]; held != nil {
		held[string(e.Key)] = true
	}
	if e.Row == nil || len(l.byChild[t]) == 0 && !t.Embeds() {
		return
	}
	l.noteOwn(t, e.Row)
	t.VisitEmbedded(e.Row.Values(nil, len(t.Columns)), l.noteOwn)
}

func (l *links) noteOwn(t *record.Table, row record.Row) {
	if len(l.byChild[t]) == 0 {
		return
	}
	values := row.Values(nil, t.Own())
	for _, k := range l.byChild[t] {
		var named []record.Value
		for _, column := range k.columns {
			if v := values[column]; v.State != record.Null && v.State != record.Unchanged {
				named = append(named, v)
			}
		}
		if len(named) < len(k.columns) {
			continue
		}
		if key := string(k.parent.AppendKey(nil, named...)); !l.held[k.parent][key] {
			k.wants[key] = string(t.AppendKeyOf(nil, row))
		}
	}
}

// missing returns the keys that a link refers to and that are not there, in order.
func (l *links) missing(k *link) []string {
	maps.DeleteFunc(k.wants, func(key, _ string) bool { return l.held[k.parent][key] })
	return slices.Sorted(maps.Keys(k.wants))
}

// broken names the foreign keys along which a parent is missing.
func (l *links) broken() (names []string) {
	for _, k := range l.all {
		if len(l.missing(k)) > 0 {
			names = append(names, k.name)
		}
	}
	return names
}

// addParents copies the rows that the sample refers to, and theirs in turn.
func (f *filler) addParents(ctx context.Context) error {
	room, asked := f.SampleBytes, map[side.RowID]bool{}
	for generation, more := 0, true; more && generation < mostGenerations; generation++ {
		more = false
		for _, k := range f.links.all {
			var keys []record.Key
			for _, key := range f.links.missing(k) {
				if id := side.IDOf(k.parent, record.Key(key)); !asked[id] {
					asked[id], keys, more = true, append(keys, record.Key(key)), true
				}
			}
			if err := f.copyKeys(ctx, k.parent, keys, &room); err != nil || room <= 0 {
				return err
			}
		}
	}
	return nil
}

func (f *filler) copyKeys(ctx context.Context, t *record.Table, keys []record.Key, room *int64) error {
	s := f.samples[slices.IndexFunc(f.samples, func(s *sample) bool { return s.table == t })]
	for some := range slices.Chunk(keys, keysPerLookup) {
		entries, _, err := f.source.Lookup(ctx, side.LookupRequest{Table: t, Keys: some, Sample: true, AsOf: side.Positions{0: {}}})
		if err == nil {
			entries, err = f.load(ctx, t, entries)
		}
		for _, e := range entries {
			s.parents, *room = s.parents+1, *room-int64(len(e.Row))
		}
		if err != nil || *room <= 0 {
			return s.blame(err)
		}
	}
	return nil
}
