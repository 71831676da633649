package precheck

import (
	"fmt"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
)

// LostRule is a rule of the source that would vanish at a cutover.
type LostRule struct {
	Table string
	record.Rule
	// Entry is what accept_lost needs for it.
	Entry string
}

// RuleEntry returns the entry of accept_lost that stands for one table's rule, and for nothing else.
func RuleEntry(name, table string) string { return qualified(name, "rule", table) }

func qualified(name, kind, table string) string {
	return fmt.Sprintf("%s (%s of %s)", name, kind, table)
}

// NamesTakeover reports whether a takeover of freshly described tables has a name. That name then gives
// up no rule, since it may have been written for the takeover before anyone had seen the rule.
func NamesTakeover(described []*record.Table, name string) bool {
	return slices.ContainsFunc(described, func(t *record.Table) bool {
		return slices.ContainsFunc(t.Takeovers, func(takeover record.Takeover) bool {
			return takeover.Name == name || strings.HasPrefix(takeover.Name, name) && takeover.Name == qualified(name, string(takeover.Kind), t.Name)
		})
	})
}

// WayOn says what to do before the loss is accepted.
func (r LostRule) WayOn() string {
	if r.LargeObjects {
		return "put their content in a bytea column, or have the application go on reading them from PostgreSQL"
	}
	if r.Spelling {
		return "remove the column's as; or see that nothing rests on its exact text, as a signature would"
	}
	if r.Guessed {
		return "to move its values, put them in a new column of another name and drop it; or to leave them, see that the application needs none"
	}
	return "have the application keep to it"
}

func (r LostRule) String() string {
	if r.LargeObjects {
		return fmt.Sprintf("the target will not get the large objects that %q may refer to, because %s", r.Name, r.Reason)
	}
	if r.Spelling {
		return fmt.Sprintf("the target will not keep the spacing, order and repeated names of the JSON in %q, because %s", r.Name, r.Reason)
	}
	if r.Guessed {
		return fmt.Sprintf("the target will not get the column %q, because %s", r.Name, r.Reason)
	}
	return fmt.Sprintf("the target will not enforce the rule %q, because %s", r.Name, r.Reason)
}

// LostRules returns the rules of mapped tables that the target will not enforce, and that are not accepted as lost.
// Fresh has the tables with their takeovers.
func LostRules(target side.Side, tables, fresh []*record.Table, accepted []string) (lost []LostRule) {
	indexes := target.As.Indexer != nil
	for _, described := range tables {
		t := record.Table{OtherRules: slices.Clone(described.OtherRules)}
		for _, index := range described.Indexes {
			if index.Unique && !indexes {
				t.Lose(record.Rule{Name: index.Name, Reason: "it has no secondary indexes"})
			}
		}
		if arranger := target.As.Arranger; arranger != nil {
			for _, rule := range arranger.LostRules(described) {
				t.Lose(rule)
			}
		}
		for _, rule := range t.OtherRules {
			own, entry := RuleEntry(rule.Name, described.Name), rule.Name
			if rule.Reason != waived && NamesTakeover(fresh, rule.Name) {
				entry = own
			}
			if !slices.Contains(accepted, entry) && !slices.Contains(accepted, own) {
				lost = append(lost, LostRule{described.Name, rule, entry})
			}
		}
	}
	return lost
}

// Unaccepted returns the problems whose Lost names are not among the accepted.
func Unaccepted(problems []side.Problem, accepted []string) []side.Problem {
	return slices.DeleteFunc(slices.Clone(problems), func(p side.Problem) bool { return p.AsTakeover().AcceptedBy(accepted...) })
}

// BlocksCutover starts the text of a warning that has to be dealt with before a cutover.
const BlocksCutover = "a cutover will be refused, since "

// ruleProblems ends with the line that accepts every lost rule, the risks and the takeovers.
func ruleProblems(target side.Side, tables []*record.Table, accepted []string, risks []side.Problem) (problems []side.Problem) {
	for _, rule := range LostRules(target, tables, tables, accepted) {
		problems = append(problems, side.Problem{Table: rule.Table, Text: rule.String(), Fix: rule.WayOn(), Lost: rule.Entry})
	}
	risks = Unaccepted(risks, accepted)
	var summary []string
	for i := range problems {
		problems[i].Fix += ", and name it in accept_lost"
	}
	if len(problems) > 0 {
		summary = append(summary, human.Plural(len(problems), "rule")+" of the source would vanish at a cutover")
	}
	var warnings []side.Problem
	for _, risk := range risks {
		risk.Fix += fmt.Sprintf("; or accept the risk by naming %q in accept_lost", risk.Lost)
		if risk.Warning {
			risk.Text = BlocksCutover + risk.Text
			warnings = append(warnings, risk)
		} else {
			problems = append(problems, risk)
		}
	}
	if refused := len(risks) - len(warnings); refused > 0 {
		summary = append(summary, "the setup has "+human.Plural(refused, "risk"))
	}
	names := slices.Clone(accepted)
	for _, p := range problems {
		if !slices.Contains(names, p.Lost) {
			names = append(names, p.Lost)
		}
	}
	known := len(names)
	for _, duty := range Duties(tables, accepted) {
		problems = append(problems, side.Problem{Text: duty.String(), Fix: "have the application " + duty.Task + ", and name it in accept_lost"})
		names = append(names, duty.Names...)
	}
	if len(names) > known {
		summary = append(summary, "the application takes over "+human.Plural(len(names)-known, "task"))
	}
	if len(problems) == 0 {
		return warnings
	}
	return append(slices.Concat(warnings, problems), side.Problem{
		Text: strings.Join(summary, ", and ") + ", which the migration file has to accept by name",
		Fix:  spec.AcceptLostLine(names),
	})
}

// waived is the reason of a rule that a target could enforce. Stored plans have these words.
const waived = "accept_lost names it"

// Waive makes plain indexes of the unique ones that are accepted as lost although a
// target could enforce them. A name that stands for a rule which is lost anyway, in any table, or for a takeover, waives no other.
func Waive(tables []*record.Table, accepted []string) {
	accepted = slices.DeleteFunc(slices.Clone(accepted), func(name string) bool {
		return NamesTakeover(tables, name) || slices.ContainsFunc(tables, func(t *record.Table) bool {
			return slices.ContainsFunc(t.OtherRules, func(r record.Rule) bool { return r.Name == name && r.Reason != waived })
		})
	})
	for _, t := range tables {
		makePlain(t, func(name string) bool {
			return slices.Contains(accepted, name) || !t.Loses(name) && slices.Contains(accepted, RuleEntry(name, t.Name))
		})
	}
}

// keepWaivers binds each waiver to the table for which it was given, whatever has its name since.
func keepWaivers(tables, planned []*record.Table) {
	rules := map[string][]record.Rule{}
	for _, t := range planned {
		rules[t.Name] = t.OtherRules
	}
	for _, t := range tables {
		makePlain(t, func(name string) bool {
			return slices.ContainsFunc(rules[t.Name], func(r record.Rule) bool { return r.Name == name && r.Reason == waived })
		})
	}
}

// makePlain keeps a table's waived rules last and in the order of their indexes, so that each description of it is alike.
func makePlain(t *record.Table, accepted func(name string) bool) {
	before := t.OtherRules
	isWaived := func(r record.Rule) bool { return r.Reason == waived }
	t.Indexes, t.OtherRules = slices.Clone(t.Indexes), slices.DeleteFunc(slices.Clone(before), isWaived)
	for i, index := range t.Indexes {
		if index.Unique && accepted(index.Name) || slices.ContainsFunc(before, func(r record.Rule) bool { return isWaived(r) && r.Name == index.Name }) {
			t.Indexes[i] = record.Index{Name: index.Name, Columns: index.Columns}
			t.Lose(record.Rule{Name: index.Name, Reason: waived, Collides: true})
		}
	}
}
