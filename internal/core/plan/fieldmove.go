package plan

import "fmt"

// FieldMove is a field that a table's documents have lost, or a change to their values, by an edit or a new copy.
type FieldMove struct {
	// Change says what has happened, if no edit can do it again.
	Change string `json:"change,omitempty"`
	From   string `json:"from,omitempty"`
	// To is the field that got the value, if any.
	To string `json:"to,omitempty"`
	// Column is the number of the column whose value it was, and negative if that had been dropped already.
	Column int `json:"column"`
	// Revision is that of the plan from which it leads. The moves of one revision happen at once.
	Revision uint64 `json:"revision,omitempty"`
	// Early says that the target had not been live before it, so that another column may have From. Earlier releases did not say.
	Early bool `json:"early,omitempty"`
	// Done, unless zero, is the first generation since every document has been through the move.
	Done uint64 `json:"done,omitempty"`
}

// AnyTable is the key in State.FieldMoves of one that stands for all that an earlier release followed, and did not record.
const AnyTable = ""

// DoneBy reports whether every document had been through the move by a generation.
func (m FieldMove) DoneBy(generation uint64) bool { return m.Done != 0 && m.Done <= generation }

// String says what has happened.
func (m FieldMove) String() string {
	switch {
	case m.Change != "":
		return m.Change
	case m.To != "":
		return fmt.Sprintf("field %q was renamed to %q", m.From, m.To)
	}
	return fmt.Sprintf("field %q was removed", m.From)
}

// FormerFields returns each field that a table's documents have lost, and the one that now has its value, if any.
func (s *State) FormerFields(table string) map[string]string {
	latest := map[string]FieldMove{}
	for _, move := range s.FieldMoves[table] {
		if move.Change != "" {
			continue
		}
		for from, earlier := range latest {
			if earlier.To == move.From && earlier.Revision != move.Revision {
				latest[from] = move
			}
		}
		latest[move.From] = move
	}
	former := map[string]string{}
	for from, move := range latest {
		former[from] = move.To
	}
	return former
}
