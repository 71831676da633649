package sim

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/core/api"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

// epoch is what the oracle knows of the time from a cutover until the list of a rollback without the target has been checked.
type epoch struct {
	// began and opened are what the source held at the cutover, and when it opened again.
	began, opened map[rowID]record.Row
	// writes has the application's on the target. Those of one instant are of one transaction.
	writes map[rowID][]timedRow
}

type timedRow struct {
	at  time.Time
	row record.Row
}

func (o *oracle) expectRescue() {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.epoch, o.excused = &epoch{writes: map[rowID][]timedRow{}}, o.excused|halts
}

// split reports whether the target may serve a history that has been given up.
func (e *epoch) split() bool { return e != nil && e.opened != nil }

// wroteInEpoch notes a write of the application's, and reports whether it is no part of the truth.
func (m *mirror) wroteInEpoch(row rowID, version record.Row) bool {
	if m.epoch == nil || m.role != side.Target {
		return false
	}
	m.epoch.writes[row] = append(m.epoch.writes[row], timedRow{time.Now(), version})
	if m.epoch.split() {
		m.strand(row)
	}
	return m.epoch.split()
}

// strand excuses a key only where a partial change may be laid over its stranded row, before that is repaired.
func (o *oracle) strand(row rowID) {
	o.harmed[row] = o.harmed[row] || o.world.options[side.Source].Partial
}

// fencedInEpoch takes the rows that the source opens with for the truth. checkStranded then holds them to the list.
func (m *mirror) fencedInEpoch(step side.FenceStep) {
	switch e := m.epoch; {
	case e == nil || e.split():
	case e.began == nil && step == map[side.Role]side.FenceStep{side.Source: side.Standby, side.Target: side.Live}[m.role]:
		e.began = maps.Clone(m.sides[side.Source].rows)
	case e.began != nil && m.role == side.Source && step == side.Live:
		e.opened = maps.Clone(m.rows)
		for row := range m.truth {
			if !sameRow(m.rows[row], m.last(row)) {
				m.truth[row] = append(m.truth[row], m.rows[row])
				m.strand(row)
			}
			m.sides[side.Target].at[row] = len(m.truth[row]) - 1
		}
	}
}

// checkStranded demands that the list has exactly the writes that the source opened without, in order and as whole transactions.
func (o *oracle) checkStranded(list []api.StrandedTxn) {
	o.mu.Lock()
	defer o.mu.Unlock()
	e, listed := o.epoch, map[time.Time]int{}
	o.epoch = nil
	for i, txn := range slices.Backward(list) {
		for _, w := range slices.Backward(txn.Writes) {
			row := rowID{table: w.Table}
			_, _ = fmt.Sscanf(string(w.Key), "[%d]", &row.id) // A wrong key has no such write.
			rest := len(e.writes[row]) - 1
			if rest < 0 || string(w.Values) != jsonOf(row, e.writes[row][rest].row) {
				o.world.violate("stranded", "%v is listed with %s, and its writes were %v", row, w.Values, e.writes[row])
				return
			}
			at := e.writes[row][rest].at
			if other, seen := listed[at]; seen && other != i {
				o.world.violate("stranded", "the write to %v is listed apart from its transaction", row)
			}
			listed[at], e.writes[row] = i, e.writes[row][:rest]
		}
	}
	if o.world.count("stranded transactions", int64(len(list))); len(listed) != len(list) {
		o.world.violate("stranded", "%d transactions are listed as %d", len(listed), len(list))
	}
	for row := range o.truth {
		want := e.began[row]
		for _, w := range e.writes[row] {
			if _, torn := listed[w.at]; torn {
				o.world.violate("torn", "the source has a write to %v, whose transaction is stranded", row)
			}
			want = w.row
		}
		if !sameRow(e.opened[row], want) {
			o.world.violate("lost write", "the source opened with %v at %s, and by the list it should be %s", row, show(e.opened[row]), show(want))
		}
	}
}

func jsonOf(id rowID, row record.Row) string {
	if row == nil {
		return ""
	}
	return string(shapeOf(id.table).AppendRowJSON(nil, row))
}
