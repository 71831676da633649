package precheck

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
)

// namesShown is how many takeovers of one kind a text names.
const namesShown = 10

// Duty is the takeovers of one kind that the migration file has yet to accept.
type Duty struct {
	record.Duty
	Names []string
}

func (d Duty) String() string {
	names := strings.Join(d.Names[:min(len(d.Names), namesShown)], ", ")
	if len(d.Names) > namesShown {
		names += ", …"
	}
	return fmt.Sprintf("the application has to take over %s (%s): %s", human.Plural(len(d.Names), string(d.Kind)), names, d.Harm)
}

// Duties returns, by kind, the takeovers of freshly described tables that are not accepted.
func Duties(tables []*record.Table, accepted []string) (duties []Duty) {
	names := map[record.TakeoverKind][]string{}
	for _, takeover := range takeovers(tables, nil) {
		if !takeover.AcceptedBy(accepted...) {
			names[takeover.Kind] = append(names[takeover.Kind], takeover.Name)
		}
	}
	for _, duty := range record.Duties {
		if found := names[duty.Kind]; found != nil {
			duties = append(duties, Duty{duty, slices.Compact(slices.Sorted(slices.Values(found)))})
		}
	}
	return duties
}

// takeovers lists those of the tables, and those among some risks.
func takeovers(tables []*record.Table, risks []side.Problem) []record.Takeover {
	all := []record.Takeover{}
	for _, t := range tables {
		all = append(all, t.Takeovers...)
	}
	for _, risk := range risks {
		if risk.Takeover != "" && !slices.Contains(all, risk.AsTakeover()) {
			all = append(all, risk.AsTakeover())
		}
	}
	return all
}

// validations says how the target could keep the checks that are not valid.
func validations(tables []*record.Table) (warnings []side.Problem) {
	for _, t := range record.WithEmbedded(tables) {
		if len(t.Validations) > 0 {
			warnings = append(warnings, side.Problem{
				Table: t.Name, Text: "the target keeps no check that is NOT VALID, so it falls to the application", Warning: true,
				Fix: "to have it kept, mend the rows that break it, and run " + strings.Join(slices.Compact(slices.Sorted(slices.Values(t.Validations))), "; "),
			})
		}
	}
	return warnings
}

// settleTakeovers drops those that the mapping has done away with. It renames one that has the name of
// a uniqueness or row-security rule, since accepting a duty must not give up such a rule.
func settleTakeovers(tables []*record.Table) {
	ruled := map[string]bool{}
	for _, t := range tables {
		for _, index := range t.Indexes {
			ruled[index.Name] = ruled[index.Name] || index.Unique
		}
		for _, rule := range t.OtherRules {
			ruled[rule.Name] = true
		}
	}
	for _, t := range tables {
		t.Takeovers = slices.DeleteFunc(slices.Clone(t.Takeovers), func(takeover record.Takeover) bool {
			if takeover.Column == "" {
				return false
			}
			c := t.Columns[t.ColumnIndex(takeover.Column)]
			required := (c.NotNull || c.RefusesNull) && c.Default == nil && c.Fill == nil // so the target refuses an insert that lacks it
			return c.Excluded || takeover.Kind == record.DefaultTakeover && required
		})
		for i, takeover := range t.Takeovers {
			if ruled[takeover.Name] {
				t.Takeovers[i].Name = qualified(takeover.Name, string(takeover.Kind), t.Name)
			}
		}
	}
}

// keepWithheld keeps a withheld column among its table's takeovers, even if the source has dropped its default.
func keepWithheld(tables, planned []*record.Table) {
	withheld := map[string][]int{}
	for _, old := range planned {
		for _, c := range old.Columns {
			if c.Withheld {
				withheld[old.Name] = append(withheld[old.Name], c.Number)
			}
		}
	}
	for _, t := range tables {
		for _, c := range t.Columns {
			if slices.Contains(withheld[t.Name], c.Number) && !slices.Contains(t.Takeovers, t.ColumnTakeover(record.DefaultTakeover, c.Name)) {
				t.Takeovers = append(t.Takeovers, t.ColumnTakeover(record.DefaultTakeover, c.Name))
			}
		}
	}
}

// Takeovers lists all that the application takes over from the source, for tables that Describe has returned. It needs no target.
func Takeovers(ctx context.Context, open side.Opener, file spec.File, tables []*record.Table) ([]record.Takeover, error) {
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	var risks []side.Problem
	source, err := open(ctx, (&plan.Plan{File: file, Tables: tables}).Config(side.Source))
	if err == nil {
		defer source.Close()
		risks, err = source.Risks(ctx)
	}
	return takeovers(tables, risks), err
}
