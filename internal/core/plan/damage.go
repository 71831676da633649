package plan

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/side"
)

// maxFindings bounds the findings that the state keeps, beyond one for each damaged table of the live side.
const maxFindings = 32

// Damage is what one step of the scrub found on one node.
type Damage struct {
	Side  side.Role     `json:"side"`
	Node  int           `json:"node"`
	Parts []side.Damage `json:"parts"`
}

// Finding records that a node's stored bytes of a table were not those written.
type Finding struct {
	Time  time.Time `json:"time"`
	Side  side.Role `json:"side"`
	Node  int       `json:"node"`
	Table string    `json:"table"`
	// Keys names, in JSON, the first few keys that the damaged ranges still
	// hold. It is empty where the node could not narrow the damage down.
	Keys []string `json:"keys,omitempty"`
	// Unreadable is what a damaged file held, if one did.
	Unreadable *Unreadable `json:"unreadable,omitempty"`
	// Refusing says that the node, on the live side, refuses the application the
	// keys that it may have lost. Only the operator ends that.
	Refusing bool `json:"refusing,omitempty"`
	// Open holds until the two sides have been found equal again.
	Open bool `json:"open,omitempty"`
}

// Unreadable describes the ranges that a damaged file held.
type Unreadable struct {
	// Missing says that no replica could give their rows back. The mismatches then name them.
	Missing bool `json:"missing,omitempty"`
	// Keys counts the keys that a replica gave back, and First and Last name the outermost, in JSON.
	Keys  int64  `json:"keys,omitempty"`
	First string `json:"first,omitempty"`
	Last  string `json:"last,omitempty"`
}

func (f Finding) String() string {
	text := fmt.Sprintf("node %d of the %s had silent damage in table %q", f.Node, f.Side, f.Table)
	switch u := f.Unreadable; {
	case u == nil:
		return text
	case u.Missing:
		return text + " (a file, whose rows are lost there)"
	case u.Keys == 0:
		return text + " (a file, rebuilt from a replica)"
	default:
		return text + fmt.Sprintf(" (a file, rebuilt from a replica: %s from %s to %s)", human.Plural(u.Keys, "key"), u.First, u.Last)
	}
}

// AddFinding records damage, in place of earlier damage to that node's table.
func (s *State) AddFinding(finding Finding) {
	s.Findings = slices.DeleteFunc(s.Findings, func(f Finding) bool {
		same := f.Side == finding.Side && f.Node == finding.Node && f.Table == finding.Table
		if same && f.Open {
			finding.Refusing, finding.Unreadable = finding.Refusing || f.Refusing, cmp.Or(finding.Unreadable, f.Unreadable)
		}
		return same
	})
	s.Findings = append(s.Findings, finding)
	if len(s.Findings) <= maxFindings {
		return
	}
	// An open finding on the live side guards its table against repair and recopy, so it goes only if another does that too.
	guards := func(f Finding) bool { return f.Open && f.Side == s.Live }
	i := slices.IndexFunc(s.Findings, func(f Finding) bool { return !guards(f) })
	if i < 0 {
		i = slices.IndexFunc(s.Findings, func(f Finding) bool {
			return slices.ContainsFunc(s.Findings, func(other Finding) bool {
				return other.Node != f.Node && other.Table == f.Table && (other.Refusing || !f.Refusing)
			})
		})
	}
	if i >= 0 {
		s.Findings = slices.Delete(s.Findings, i, i+1)
	}
}

// LiveDamage returns the open findings on the live side. For their tables, the
// standby may hold the only good copy of a mismatched key.
func (s *State) LiveDamage() []Finding {
	return slices.DeleteFunc(slices.Clone(s.Findings), func(f Finding) bool { return !f.Open || f.Side != s.Live })
}
