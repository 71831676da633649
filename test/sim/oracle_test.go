package sim

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/side/memside"
	"github.com/tidemark/tidemark/internal/role/control/kv/memkv"
	"github.com/tidemark/tidemark/internal/role/control/records"
)

type rowID struct {
	table string
	id    int
}

func (r rowID) String() string { return fmt.Sprintf("%s/%d", r.table, r.id) }

// oracle knows what every key should hold. It learns that from the stores, at
// the instant of each commit, and takes nothing from Tidemark.
type oracle struct {
	world *world
	sides map[side.Role]*mirror
	// quiet has the application stop writing.
	quiet atomic.Bool
	// etcd reads the control state without passing through the network.
	etcd *records.Records

	mu sync.Mutex
	// truth has every version of a key that the application committed, on either side.
	truth map[rowID][]record.Row
	// harmed has the keys that something other than Tidemark has made wrong on
	// the standby. Only these may be reported as drift.
	harmed map[rowID]bool
	// gapped has the tables in which replay has had reason to pass over changes.
	gapped  map[string]bool
	excused excuse
	// ended is set once abort or finish has returned.
	ended bool
	// drift is what etcd last had on record.
	drift []rowID
	epoch *epoch
}

// mirror is what one side holds. It is the side's memside.Observer.
type mirror struct {
	*oracle
	role   side.Role
	fences []side.Fence
	rows   map[rowID]record.Row
	// at has the index in truth of the last version that each key held.
	at map[rowID]int
	// removed has the keys that a stranger last deleted. That leaves no marker,
	// so a chunk that was read earlier may be loaded. The sweep then finds it.
	removed map[rowID]bool
}

func newOracle(w *world) *oracle {
	o := &oracle{
		world: w, etcd: records.New(&w.etcd, memkv.NoSeal{}), sides: map[side.Role]*mirror{},
		truth: map[rowID][]record.Row{}, harmed: map[rowID]bool{}, gapped: map[string]bool{},
	}
	for _, role := range roles {
		o.sides[role] = &mirror{
			oracle: o, role: role, fences: make([]side.Fence, max(w.options[role].Shards, 1)),
			rows: map[rowID]record.Row{}, at: map[rowID]int{}, removed: map[rowID]bool{},
		}
	}
	for _, table := range append(w.tables(), guests...) {
		for id := range allIDs {
			o.truth[rowID{table, id}] = []record.Row{nil}
		}
	}
	return o
}

func (o *oracle) last(row rowID) record.Row { return o.truth[row][len(o.truth[row])-1] }

func (o *oracle) latest(row rowID) record.Row {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.last(row)
}

func (o *oracle) latestIndex(op record.Op) int {
	o.mu.Lock()
	defer o.mu.Unlock()
	return len(o.truth[rowID{op.Table.Name, idOf(op.Key)}]) - 1
}

// answered checks a client's answer against the versions since it asked.
func (o *oracle) answered(op record.Op, floor int, got record.Row) {
	o.mu.Lock()
	defer o.mu.Unlock()
	row := rowID{op.Table.Name, idOf(op.Key)}
	o.world.count("transactions", 1)
	if !o.epoch.split() && !slices.ContainsFunc(o.truth[row][floor:], func(version record.Row) bool {
		return version == nil && got == nil || version != nil && sameRow(record.NewRow(version.Values(nil, len(op.Table.Columns))...), got)
	}) {
		o.world.violate("stale read", "a client was told that %v is %s, and it is %s", row, show(got), show(o.last(row)))
	}
}

// Wrote implements memside.Observer.
func (m *mirror) Wrote(shard int, table string, key record.Key, version memside.Version) {
	m.mu.Lock()
	defer m.mu.Unlock()
	row, step := rowID{table, idOf(key)}, m.fences[shard].Step
	old := m.rows[row]
	if m.rows[row] = version.Row; version.Origin == memside.Copy && version.Row != nil && m.removed[row] {
		m.at[row] = 0
	}
	m.removed[row] = version.Origin == memside.Foreign && version.Row == nil
	if *showCalls {
		m.world.tell("  %s: %v = %s, by %s", m.role, row, show(version.Row), version.Origin)
	}
	switch origin := version.Origin; {
	case origin == memside.Application && m.wroteInEpoch(row, version.Row):
	case origin == memside.Application, origin == memside.Foreign && step != side.Standby:
		if !sameRow(old, m.last(row)) {
			m.world.violate("lost write", "the %s took a write to %v while it held %s, not %s", m.role, row, show(old), show(m.last(row)))
		}
		m.truth[row] = append(m.truth[row], version.Row)
		m.at[row] = len(m.truth[row]) - 1
	case origin == memside.Foreign:
		m.harmed[row] = true
	case origin == memside.Restored:
		m.at[row] = 0
	case origin == memside.Copy && old == nil && version.Row == nil:
		// A marker was dropped.
	case m.ended || step != side.Standby:
		m.world.violate("late write", "%s wrote %v on the %s, which is %v (ended: %t)", origin, row, m.role, step, m.ended)
	case origin == memside.Replay || version.Row != nil:
		m.checkOrder(row, old, version.Row)
	}
}

// checkOrder demands that a key's versions on the standby are a subsequence of the truth.
func (m *mirror) checkOrder(row rowID, old, now record.Row) {
	// A partial change that is laid over a wrong row gives a row that never was.
	exact := !m.harmed[row] && !m.gapped[row.table]
	if exact {
		m.checkItems(row, old, now)
	}
	ahead := slices.IndexFunc(m.truth[row][m.at[row]:], func(version record.Row) bool {
		if now == nil || version == nil || exact && !now.Partial() {
			return sameRow(m.world.ownPart(row.table, version), m.world.ownPart(row.table, now))
		}
		return valueOf(version, stampColumn) == valueOf(now, stampColumn)
	})
	switch {
	case ahead < 0:
		m.world.violate("order", "%v on the %s went from %s to %s, which is no later version", row, m.role, show(old), show(now))
	case ahead > 1 && row.table == entries && exact && old != nil && !old.Partial():
		m.world.violate("every version", "%v on the %s went from %s to %s, past %d versions", row, m.role, show(old), show(now), ahead-1)
	default:
		m.at[row] += ahead
	}
}

// Fenced implements memside.Observer.
func (m *mirror) Fenced(shard int, fence side.Fence) {
	m.mu.Lock()
	defer m.mu.Unlock()
	old := m.fences[shard]
	if m.fences[shard] = fence; fence == old {
		return
	}
	m.world.tell("  %s %d: fence %v", m.role, shard, fence)
	m.fencedInEpoch(fence.Step)
	for _, other := range m.sides[m.role.Other()].fences {
		if !m.epoch.split() && (fence.Serves(true, 0) && other.Serves(false, 0) || fence.Serves(false, 0) && other.Serves(true, 0)) {
			m.world.violate("two sides", "the %s is %v while the %s is %v", m.role, fence, m.role.Other(), other)
		}
	}
	if fence.Step == side.Live && old.Step != side.Live {
		m.checkOpening(shard)
	}
	if fence.Step == side.Live || fence.Step == side.Retired {
		m.world.passMilestone()
	}
}

// checkOpening demands that a shard opens with the latest version of every key.
func (m *mirror) checkOpening(shard int) {
	for row := range m.truth {
		if record.PartOf(keyShape.Slot(keyOf(row.id)), len(m.fences)) != shard || m.world.unjudged(row.table) {
			continue
		}
		if !sameRow(m.rows[row], m.last(row)) {
			m.world.violate("lost write", "the %s opened with %v at %s, not %s", m.role, row, show(m.rows[row]), show(m.last(row)))
		}
		if m.rows[row] != nil {
			m.at[row] = len(m.truth[row]) - 1
		}
	}
}

// wrong lists the keys that a side does not hold the latest version of.
func (o *oracle) wrong(role side.Role) (rows []rowID) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, table := range append(o.world.tables(), guests...) {
		for id := range allIDs {
			if row := (rowID{table, id}); !sameRow(o.sides[role].rows[row], o.last(row)) && !o.world.unjudged(table) {
				rows = append(rows, row)
			}
		}
	}
	return rows
}

// standsBy reports whether every shard of a side takes replay.
func (o *oracle) standsBy(role side.Role) bool {
	o.mu.Lock()
	defer o.mu.Unlock()
	return !slices.ContainsFunc(o.sides[role].fences, func(fence side.Fence) bool { return fence.Step != side.Standby })
}

func (o *oracle) fence(role side.Role, shard int) side.Fence {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.sides[role].fences[shard]
}
