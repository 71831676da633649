package plan

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
)

const (
	// MaxWrongVersions bounds those that the state keeps, and those that it takes
	// in one wrongVersionMemory. A key is recorded once in that time.
	MaxWrongVersions   = 100
	wrongVersionMemory = time.Minute
)

// WrongVersion records that the standby did not hold what the log gave for a
// key, when replay had applied it. A later change may have put the key right.
type WrongVersion struct {
	Time  time.Time       `json:"time"`
	Side  side.Role       `json:"side"`
	Table string          `json:"table"`
	Key   json.RawMessage `json:"key"`
	Kind  MismatchKind    `json:"kind"`
	// Stream and Position name the change, in the log of the side that was live.
	Stream   int           `json:"stream"`
	Position side.Position `json:"position"`
	// Inherited is the key, if an earlier owner of the lane applied the change: only the leader then knows
	// whether the standby refused it. It is not stored.
	Inherited record.Key `json:"inherited,omitempty"`
}

func (w WrongVersion) String() string {
	return fmt.Sprintf("key %s of table %q was %s on the %s after replay of position %v", w.Key, w.Table, w.Kind, w.Side, w.Position)
}

// AddWrongVersion records one in place of an earlier one of its key, and reports whether it did.
func (s *State) AddWrongVersion(wrong WrongVersion) bool {
	old := slices.IndexFunc(s.WrongVersions, func(w WrongVersion) bool {
		return w.Side == wrong.Side && w.Table == wrong.Table && bytes.Equal(w.Key, wrong.Key)
	})
	if old < 0 && len(s.WrongVersions) >= MaxWrongVersions {
		old = 0
	}
	if old >= 0 {
		if wrong.Time.Sub(s.WrongVersions[old].Time).Abs() < wrongVersionMemory {
			return false
		}
		s.WrongVersions = slices.Delete(s.WrongVersions, old, old+1)
	}
	s.WrongVersions = append(s.WrongVersions, wrong)
	return true
}
