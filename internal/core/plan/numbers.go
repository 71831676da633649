package plan

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/core/side"
)

// Numbers says how far the application has come in the source's sequences, if the live target has lost a part of its log.
// The number of a row that was made and deleted in that part is in neither database.
type Numbers struct {
	// Highest has the last number that was given out, by the sequence's name.
	Highest map[string]int64 `json:"highest,omitempty"`
	// Lost says that the operator has accepted the loss of the target's data, and so of its numbers.
	Lost bool `json:"lost,omitempty"`
}

// Check fails if a number is for none of the sequences, or is one that its sequence cannot reach.
func (n Numbers) Check(sequences []side.Sequence) error {
	for _, name := range slices.Sorted(maps.Keys(n.Highest)) {
		i := slices.IndexFunc(sequences, func(s side.Sequence) bool { return s.Name == name })
		if i < 0 {
			return fmt.Errorf("no sequence %q numbers a table of the migration", name)
		} else if s, highest := sequences[i], n.Highest[name]; s.Descends && highest < s.End || !s.Descends && highest > s.End {
			return fmt.Errorf("the sequence %q ends at %d, so it cannot go on from %d", name, s.End, highest)
		}
	}
	return nil
}

// Require fails unless there is a number for each sequence.
func (n Numbers) Require(sequences []side.Sequence) error {
	var open []string
	for _, s := range sequences {
		if _, given := n.Highest[s.Name]; !given && !n.Lost {
			open = append(open, s.Name)
		}
	}
	if len(open) == 0 {
		return nil
	}
	return &side.MigrationError{
		Cause: "the target has lost a part of its log, so after a rollback these sequences could give a deleted row's number again: " + strings.Join(open, ", "),
		WayOn: "give `tidemark recopy`, for each of them, --highest SEQUENCE=NUMBER with the last number that the application has given out, and some room if it is still writing; " +
			"0 will do where no row is ever deleted or renumbered",
	}
}
