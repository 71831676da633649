package precheck

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/record"
)

// namesShown is how many of one kind a text names.
const namesShown = 10

// Takeovers are those of one kind that the migration file has yet to accept.
type Takeovers struct {
	Names []string
	takeoverWords
}

type takeoverWords struct {
	kind record.TakeoverKind
	harm string
	// WayOn says what to do before they are accepted.
	WayOn string
}

var takeoverKinds = []takeoverWords{
	{record.ForeignKeyTakeover, "on the target nothing cascades and an orphan is taken, which blocks a rollback", "have the application keep to each"},
	{record.CheckTakeover, "the target takes a row that breaks one, which blocks a rollback", "have the application keep to each"},
	{record.TriggerTakeover, "none fires on the target, nor for its writes at a rollback", "have the application do the work of each"},
	{record.GeneratedTakeover, "the target does not compute them, and keeps what it is given", "have the application write each with its inputs, or not read it"},
	{record.LiteralTakeover, "only PostgreSQL can judge their values, so the target takes a misspelled one, even past a unique index, which blocks a rollback",
		"have the application write each as PostgreSQL prints it"},
	{record.SequenceTakeover, "no number can be read from their values, so after a rollback the sequence can give out one that the target has used",
		"have the application use other values on the target or call setval before a rollback"},
	{record.UnownedSequenceTakeover, "nothing shows which column each one numbers, so after a rollback it can give out a number that the target has used",
		"tie each to its column with ALTER SEQUENCE … OWNED BY, which settles it; or else call setval before a rollback"},
	{record.EncodingTakeover, "the target takes characters that the source cannot store, which blocks a rollback", "have the application write no such character"},
	{record.NewDefaultTakeover, "$inc or $push would miss the default in a document that was inserted without the field, so the target takes no value for it yet",
		"have every insert write the field, or use no such operator on it"},
}

func (t Takeovers) String() string {
	names := strings.Join(t.Names[:min(len(t.Names), namesShown)], ", ")
	if len(t.Names) > namesShown {
		names += ", …"
	}
	return fmt.Sprintf("%s (%s): %s", human.Plural(len(t.Names), string(t.kind)), names, t.harm)
}

// Unaccepted returns the takeovers of freshly described tables that no entry of accept_lost names.
func Unaccepted(tables []*record.Table, accepted []string) (all []Takeovers) {
	names := map[record.TakeoverKind][]string{}
	for _, t := range tables {
		for _, takeover := range t.Takeovers {
			if !takeover.AcceptedBy(accepted...) {
				names[takeover.Kind] = append(names[takeover.Kind], takeover.Name)
			}
		}
	}
	for _, words := range takeoverKinds {
		if found := names[words.kind]; found != nil {
			slices.Sort(found)
			all = append(all, Takeovers{slices.Compact(found), words})
		}
	}
	return all
}
