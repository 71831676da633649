package cli

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/precheck"
	"github.com/tidemark/tidemark/internal/core/side"
)

// Detail says how much of a long list of problems is printed.
type Detail uint8

// ByOutput is Brief on a terminal, and otherwise All, which scripts read.
const (
	ByOutput Detail = iota
	Brief
	All
)

// A list fits a screen, beside the estimates, in so many lines of this width.
const screenLines, screenWidth = 30, 120

func fitsScreen(text string) bool {
	lines := 0
	for line := range strings.Lines(text) {
		lines += 1 + len(line)/screenWidth
	}
	return lines <= screenLines
}

func (o Output) listProblems(problems []side.Problem) string {
	text := problemsText(problems)
	if o.Detail == All || o.Detail == ByOutput && !isTerminal(o.Out) || fitsScreen(text) {
		return text
	}
	return briefText(problems)
}

// gravity puts first what stops the start, and then what stops the cutover.
func gravity(p side.Problem) int {
	switch {
	case !p.Warning:
		return 0
	case strings.HasPrefix(p.Text, precheck.BlocksCutover):
		return 1
	}
	return 2
}

// particulars are the names and numbers in which problems of one kind differ.
var particulars = regexp.MustCompile(`"[^"]*"(,? "[^"]*")*|[\d.]+ [kMGT]?B\b|\S*[_.\d]\S+|\d`)

// kindsOf groups like problems, worst first. Of two kinds that are as grave, that of the whole setup comes first, and then the commoner.
func kindsOf(problems []side.Problem) (kinds [][]side.Problem) {
	places := map[string]int{}
	for _, p := range problems {
		text := p.Text
		if p.Table != "" {
			text = strings.ReplaceAll(" "+text+" ", " "+p.Table+" ", " _ ")
		}
		form := fmt.Sprint(p.Warning, p.Table == "", particulars.ReplaceAllString(text, "_"))
		if _, seen := places[form]; !seen {
			places[form], kinds = len(kinds), append(kinds, nil)
		}
		kinds[places[form]] = append(kinds[places[form]], p)
	}
	slices.SortStableFunc(kinds, func(a, b []side.Problem) int {
		return cmp.Or(gravity(a[0])-gravity(b[0]), min(len(a[0].Table), 1)-min(len(b[0].Table), 1), len(b)-len(a))
	})
	return kinds
}

// briefText shows the first problem of each kind, for as many kinds as fit. It cuts no fix short, since someone might run it.
func briefText(problems []side.Problem) string {
	const footer = "For each one and its fix, run `tidemark check` with --all.\n"
	kinds := kindsOf(problems)
	text, rest := "", len(problems)
	for _, kind := range kinds {
		p := kind[0]
		if p.Text = cut(strings.ReplaceAll(p.Text, "\n", " "), 2*screenWidth-len(p.Table)-len("warning in : \n\n")); len(p.Fix) > screenWidth-len("    fix: \n\n") || strings.Contains(p.Fix, "\n") {
			p.Fix = ""
		}
		entry := problemsText([]side.Problem{p})
		if len(kind) > 1 {
			entry += fmt.Sprintf("    and %s more like it\n", human.Count(len(kind)-1))
		}
		if !fitsScreen(text + entry + "\n" + footer) {
			break
		}
		text, rest = text+entry, rest-len(kind)
	}
	if rest > 0 {
		text += fmt.Sprintf("There are %s more of other kinds, and none is worse.\n", human.Count(rest))
	}
	return text + footer
}
