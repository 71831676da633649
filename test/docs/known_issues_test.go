package docs

import (
	"io/fs"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	testName = regexp.MustCompile("`(Test\\w+)`")
	testBody = regexp.MustCompile(`(?ms)^func (Test\w+)\(.*?^}`)
)

func TestEveryExpectedFailureHasItsRowAndEveryRowItsTest(t *testing.T) {
	var listed, expected []string
	for _, match := range testName.FindAllStringSubmatch(read(t, root, "docs", "known-issues.md")+read(t, root, "docs", "limits.md"), -1) {
		listed = append(listed, match[1])
	}
	must(t, filepath.WalkDir(root, func(path string, _ fs.DirEntry, err error) error {
		if err == nil && strings.HasSuffix(path, "_test.go") {
			for _, match := range testBody.FindAllStringSubmatch(read(t, path), -1) {
				if strings.Contains(match[0], "knownbug"+".Expect(") {
					expected = append(expected, match[1])
				}
			}
		}
		return err
	}))
	for _, name := range expected {
		if !slices.Contains(listed, name) {
			t.Errorf("%s is expected to fail, and has no row in the known issues or the limits", name)
		}
	}
	for _, name := range listed {
		if !slices.Contains(expected, name) {
			t.Errorf("the docs name %s, which is no test that is expected to fail", name)
		}
	}
}

// section returns what stands between a page's line that equals start and the next line that begins with end.
func section(t *testing.T, page, start, end string) string {
	t.Helper()
	_, rest, found := strings.Cut(page, "\n"+start+"\n")
	if !found {
		t.Fatalf("no line reads %q", start)
	}
	text, _, _ := strings.Cut(rest, "\n"+end)
	return text
}

var (
	readmeLine = regexp.MustCompile(`(?m)^- .*?(?:<!--(Test\w+)-->)?$`)
	issueRow   = regexp.MustCompile("(?m)^\\|.*\\| (?:None|`(Test\\w+)`.*) \\|$")
)

// testsOf returns the test of each match, which is empty for an issue that has none.
func testsOf(pattern *regexp.Regexp, text string) (tests []string) {
	for _, match := range pattern.FindAllStringSubmatch(text, -1) {
		tests = append(tests, match[1])
	}
	slices.Sort(tests)
	return tests
}

func TestReadmeHasALineForEveryLossWrongAnswerAndLeak(t *testing.T) {
	page, readme := read(t, root, "docs", "known-issues.md"), section(t, read(t, root, "README.md"), "## Known issues", "## ")
	for heading, title := range map[string]string{"## A lost write": "**Lost writes**", "## A wrong answer": "**Wrong answers**", "## A leak": "**Leaks**"} {
		if !strings.Contains(page, heading) && !strings.Contains(readme, title) {
			continue
		}
		rows, lines := testsOf(issueRow, section(t, page, heading, "## ")), testsOf(readmeLine, section(t, readme, title, "**"))
		if len(rows) == 0 || !slices.Equal(rows, lines) {
			t.Errorf("%q has rows for %q, and the README's %s has lines for %q", heading, rows, title, lines)
		}
	}
	for _, title := range heading.FindAllStringSubmatch(page, -1) {
		if !slices.Contains([]string{"Known issues", "A lost write", "A wrong answer", "A leak", "A stall", "A refused switch", "A command that fails", "Slow work"}, title[1]) {
			t.Errorf("the known issues have the section %q, which is not compared with the README", title[1])
		}
	}
}
