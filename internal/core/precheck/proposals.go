package precheck

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/plan"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/side"
	"github.com/tidemark/tidemark/internal/core/spec"
)

// A parent with more children than this, on average, is a list that they look something up in, or has them pile up for ever.
const (
	proposedRows  = 50
	proposedBytes = 64 << 10
)

// Proposals returns the embeddings that the foreign keys and the sizes of some unembedded tables suggest. Parents come first.
func Proposals(ctx context.Context, open side.Opener, file spec.File, tables []*record.Table) ([]spec.Proposal, error) {
	if !slices.ContainsFunc(tables, func(t *record.Table) bool { return len(t.References) > 0 }) || file.Target.BuiltIn() {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, checkTimeout)
	defer cancel()
	source, err := open(ctx, (&plan.Plan{File: file, Tables: tables}).Config(side.Source))
	if err != nil {
		return nil, err
	}
	defer source.Close()
	sizes, err := source.Sizes(ctx)
	if err != nil {
		return nil, err
	}
	return propose(tables, sizes), nil
}

// candidate is a foreign key along which a table might be embedded.
type candidate struct {
	table *record.Table
	record.Reference
	// owned counts the signs that the rows are parts of their parents.
	owned int
	rows  float64
}

func propose(tables []*record.Table, sizes []side.Size) (proposals []spec.Proposal) {
	// The tables are tried as they will be once the proposals' statements have been run.
	mended := map[string]*record.Table{}
	for _, t := range tables {
		own := *t
		own.References = slices.Clone(own.References)
		for i := range own.References {
			own.References[i].Faults = slices.DeleteFunc(slices.Clone(own.References[i].Faults), func(f record.Fault) bool { return f.Routine })
		}
		mended[t.Name] = &own
	}
	rules := mapping.Rules{}
	for _, c := range candidates(tables, sizes) {
		for _, one := range []bool{true, false} {
			rule := mapping.EmbedRule{In: c.Parent, One: one}
			if slices.ContainsFunc(c.table.References, func(r record.Reference) bool { return r.Parent == c.Parent && r.Name != c.Name }) {
				rule.Via = c.Name
			}
			if child := embedIfFit(mended, rules, c.table.Name, &rule); child != nil {
				proposals = append(proposals, c.proposal(rule, child))
			}
		}
	}
	slices.SortFunc(proposals, func(a, b spec.Proposal) int {
		aRoot, aLevels := rules.RootOf(a.Table)
		bRoot, bLevels := rules.RootOf(b.Table)
		return cmp.Or(cmp.Compare(aRoot, bRoot), aLevels-bLevels, cmp.Compare(a.Table, b.Table))
	})
	return proposals
}

// candidates has the likeliest first. A table that others refer to is a thing in itself, unless something shows that it is a part.
func candidates(tables []*record.Table, sizes []side.Size) (all []candidate) {
	rows, referred := map[string]int64{}, map[string]bool{}
	for i, t := range tables {
		rows[t.Name] = max(sizes[i].Rows, 1)
		for _, r := range t.References {
			referred[r.Parent] = true
		}
	}
	for i, t := range tables {
		for _, r := range t.References {
			c, parents := candidate{table: t, Reference: r}, rows[r.Parent]
			for _, sign := range []bool{r.OnDelete == record.Cascade, t.KeyHolds(r.Columns), slices.Contains(r.Columns, t.Key[0]), !referred[t.Name]} {
				if sign {
					c.owned++
				}
			}
			if c.owned > 0 && parents > 0 && sizes[i].Rows <= proposedRows*parents && sizes[i].Bytes <= proposedBytes*parents {
				c.rows = float64(sizes[i].Rows) / float64(parents)
				all = append(all, c)
			}
		}
	}
	slices.SortStableFunc(all, func(a, b candidate) int { return cmp.Or(b.owned-a.owned, cmp.Compare(a.rows, b.rows)) })
	return all
}

// embedIfFit adds a rule, if the table has none and the mapping takes it beside the others. It returns the table as it is then mapped.
func embedIfFit(tables map[string]*record.Table, rules mapping.Rules, name string, rule *mapping.EmbedRule) *record.Table {
	if rules[name].Embed != nil {
		return nil
	}
	rules[name] = mapping.TableRule{Embed: rule}
	root, _ := rules.RootOf(name)
	theirs := maps.Clone(rules)
	maps.DeleteFunc(theirs, func(table string, _ mapping.TableRule) bool { own, _ := rules.RootOf(table); return own != root })
	family := []*record.Table{tables[root]}
	for table := range theirs {
		family = append(family, tables[table])
	}
	mapped, problems := mapping.Apply(family, theirs)
	if len(problems) > 0 {
		delete(rules, name)
		return nil
	}
	all := record.WithEmbedded(mapped)
	return all[slices.IndexFunc(all, func(t *record.Table) bool { return t.Name == name })]
}

func (c candidate) proposal(rule mapping.EmbedRule, embedded *record.Table) spec.Proposal {
	p := spec.Proposal{Table: c.table.Name, Rule: rule, Rows: c.rows}
	for _, fault := range c.Faults {
		p.Statements = append(p.Statements, fault.Fix)
	}
	for _, lost := range embedded.OtherRules {
		if !c.table.Loses(lost.Name) {
			p.Lost = append(p.Lost, lost.Name)
		}
	}
	for _, takeover := range embedded.Takeovers {
		if !slices.ContainsFunc(c.table.Takeovers, func(known record.Takeover) bool { return known.Name == takeover.Name }) {
			p.Lost = append(p.Lost, takeover.Name)
		}
	}
	return p
}
