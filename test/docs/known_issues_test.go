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

func TestReadmeHasALineForEveryKnownIssue(t *testing.T) {
	page, readme := read(t, root, "docs", "known-issues.md"), read(t, root, "README.md")
	for row := range strings.Lines(page) {
		tests := testName.FindAllStringSubmatch(row, -1)
		if tests != nil && !slices.ContainsFunc(tests, func(test []string) bool { return strings.Contains(readme, "<!-- "+test[1]+" -->") }) {
			t.Errorf("no line of the README is marked with %s", tests[0][1])
		}
	}
	for _, mark := range regexp.MustCompile(`<!-- (Test\w+) -->`).FindAllStringSubmatch(readme, -1) {
		if !strings.Contains(page, "`"+mark[1]+"`") {
			t.Errorf("the README has a line for %s, which is no known issue", mark[1])
		}
	}
}
