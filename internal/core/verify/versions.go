package verify

import (
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// version is what a key should hold once a lane has applied a change to it.
type version struct {
	belief
	position side.Position
	// read says that it has been read back, and refused that the standby is known not to have taken it.
	read, refused bool
	// inherited says that an earlier owner applied it, and may have seen it refused.
	inherited bool
	// reread says that it rests on a change which an earlier owner may have read otherwise.
	reread bool
}

// versions has the latest version of some keys.
type versions struct {
	list   []version
	index  map[side.RowID]int
	tables map[*record.Table]struct{}
}

func newVersions(room int) *versions {
	return &versions{list: make([]version, 0, room), index: make(map[side.RowID]int, room), tables: map[*record.Table]struct{}{}}
}

// add lays a later version over what has yet to be read of its key.
func (vs *versions) add(v version) {
	i, again := vs.index[v.id()]
	if !again {
		vs.tables[v.table] = struct{}{}
		vs.index[v.id()], vs.list = len(vs.list), append(vs.list, v)
		return
	}
	vs.list[i] = vs.list[i].then(v)
}

func (v version) then(later version) version {
	if !v.read {
		later.inherited = later.inherited || v.inherited && later.Row.Partial()
		later.reread = later.reread || v.reread && later.Row.Partial()
		later.belief, later.refused = v.belief.then(later.belief), later.refused || v.refused && later.Row.Partial()
	}
	return later
}

// unread returns a key's version, unless there is none or it has been read.
func (vs *versions) unread(id side.RowID) *version {
	if i, ok := vs.index[id]; ok && !vs.list[i].read {
		return &vs.list[i]
	}
	return nil
}

func beliefsOf(list []version) []belief {
	beliefs := make([]belief, len(list))
	for i := range list {
		beliefs[i] = list[i].belief
	}
	return beliefs
}
