package spec

import (
	"fmt"
	"slices"
	"strings"
	"unicode"

	"github.com/tidemark/tidemark/internal/core/mapping"
)

// Proposal is an embedding that a starting file offers in its comments.
type Proposal struct {
	Table string
	Rule  mapping.EmbedRule
	// Rows is how many a parent has on average.
	Rows float64
	// Statements must be run on the source first, and Lost be named in accept_lost.
	Statements, Lost []string
}

const proposalsHead = `
# These tables could live in their parents' documents. To embed them, uncomment
# the lines down to the next gap. A file has one "mapping:", so merge the two if you use both.
`

// appendProposals goes on with the list of accept_lost, if the file ends in one.
func appendProposals(file []byte, proposals []Proposal, accepting bool) []byte {
	// A comment cannot hold a statement on a name with a line break in it.
	proposals = slices.DeleteFunc(slices.Clone(proposals), func(p Proposal) bool {
		return strings.ContainsFunc(strings.Join(p.Statements, ""), func(r rune) bool { return !unicode.IsPrint(r) })
	})
	if len(proposals) == 0 {
		return file
	}
	var statements, lost, rules []byte
	for _, p := range proposals {
		for _, statement := range p.Statements {
			statements = fmt.Appendf(statements, "#   %s;\n", statement)
		}
		for _, name := range p.Lost {
			lost = fmt.Appendf(lost, "#   - %s  # the application keeps it, once %s is embedded\n", quoteValue(name), quote(p.Table))
		}
		rule := "in: " + quoteValue(p.Rule.In)
		if p.Rule.Via != "" {
			rule += ", via: " + quoteValue(p.Rule.Via)
		}
		if p.Rule.One {
			rule += ", one: true"
		}
		rules = fmt.Appendf(rules, "#   %s: {embed: {%s}}  # %.1f rows for each parent\n", quote(p.Table), rule, p.Rows)
	}
	if statements != nil {
		file = slices.Concat(file, []byte("\n# Before you embed the tables below, run these statements one by one.\n"), statements)
	}
	if file = append(file, proposalsHead...); lost != nil && !accepting {
		file = append(file, "# accept_lost:\n"...)
	}
	return slices.Concat(file, lost, []byte("# mapping:\n"), rules)
}
