package docs

import (
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

func glob(t *testing.T, pattern string) []string {
	t.Helper()
	paths, err := filepath.Glob(filepath.Join(root, pattern))
	must(t, err)
	return paths
}

var (
	link    = regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]+))?\)`)
	code    = regexp.MustCompile("(?s)```.*?```|`[^`]*`")
	heading = regexp.MustCompile(`(?m)^#+ (.*)$`)
	unsafe  = regexp.MustCompile(`[^\w -]`)
)

func anchors(text string) (all []string) {
	for _, match := range heading.FindAllStringSubmatch(text, -1) {
		all = append(all, strings.ReplaceAll(unsafe.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return all
}

func TestLinksLeadSomewhere(t *testing.T) {
	for _, page := range slices.Concat(glob(t, "*.md"), glob(t, "docs/*.md")) {
		for _, match := range link.FindAllStringSubmatch(code.ReplaceAllString(read(t, page), ""), -1) {
			target := page
			if match[1] != "" {
				target = filepath.Join(filepath.Dir(page), match[1])
			}
			if _, err := os.Stat(target); err != nil || match[2] != "" && !slices.Contains(anchors(read(t, target)), match[2]) {
				t.Errorf("%s has the broken link %s", page, match[0])
			}
		}
	}
}

func TestReadmeListsEveryPage(t *testing.T) {
	readme := read(t, root, "README.md")
	for _, page := range glob(t, "docs/*.md") {
		if name := "docs/" + filepath.Base(page); !strings.Contains(readme, name) {
			t.Errorf("README.md does not link to %s", name)
		}
	}
}

var (
	// stop matches the message wherever the leader blocks a switch, and halt those of the halts.
	stop = regexp.MustCompile(`(?:when\(&\w+, .*?,\s+|append\((?:stops|halts), (?:fmt.Sprintf\()?|describeFailure\(|refuse\(fmt.Sprintf\()"(.+?)"`)
	halt = regexp.MustCompile(`return (?:fmt.Sprintf\()?"(.+?)"`)
	// A message is told from others by its words up to the first advice or detail.
	advice = regexp.MustCompile(`[;(:].*`)
	verb   = regexp.MustCompile(`%(?:\[\d\])?[.\d]*[a-z]`)
)

func TestRunbookCoversEveryBlockerAndHalt(t *testing.T) {
	runbook, found := read(t, root, "docs", "runbook.md"), 0
	for _, file := range append(glob(t, "internal/role/control/*/*.go"), glob(t, "internal/core/plan/halt.go")...) {
		pattern := stop
		if filepath.Base(file) == "halt.go" {
			pattern = halt
		}
		for _, match := range pattern.FindAllStringSubmatch(read(t, file), -1) {
			found++
			for _, words := range verb.Split(advice.ReplaceAllString(match[1], ""), -1) {
				if !strings.Contains(runbook, strings.Trim(words, " ,")) {
					t.Errorf("docs/runbook.md has no way on from %q, in %s", match[1], filepath.Base(file))
					break
				}
			}
		}
	}
	if found < 20 {
		t.Errorf("only %d messages were found, so the pattern no longer fits the code", found)
	}
}
