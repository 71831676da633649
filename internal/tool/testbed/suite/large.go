package main

import (
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"
	"strings"
)

const largeFile = "test/large.txt"

// largeTests has, by package, the tests and subtests that only a run of everything has time for.
type largeTests map[string][]string

// readLarge fails on a line whose package has no such test.
func readLarge(module fs.FS) (largeTests, error) {
	text, err := fs.ReadFile(module, largeFile)
	if err != nil {
		return nil, err
	}
	large := largeTests{}
	for line := range strings.Lines(string(text)) {
		switch words := strings.Fields(line); {
		case len(words) == 0, strings.HasPrefix(words[0], "#"):
		case len(words) != 2:
			return nil, fmt.Errorf("%s: %q is not a package and a test", largeFile, strings.TrimSpace(line))
		default:
			large[words[0]] = append(large[words[0]], words[1])
		}
	}
	for pkg, names := range large {
		source, unread := testSource(module, pkg)
		if unread != nil {
			return nil, unread
		}
		for _, name := range names {
			if top, _, _ := strings.Cut(name, "/"); !strings.Contains(source, "\nfunc "+top+"(") {
				err = errors.Join(err, gone(pkg, name))
			}
		}
	}
	return large, err
}

func testSource(module fs.FS, pkg string) (string, error) {
	files, err := fs.Glob(module, pkg+"/*_test.go")
	var source strings.Builder
	for _, file := range files {
		text, unread := fs.ReadFile(module, file)
		source.Write(text)
		err = errors.Join(err, unread)
	}
	return source.String(), err
}

func gone(pkg, name string) error {
	return fmt.Errorf("%s lists %s, which %s does not have", largeFile, name, pkg)
}

// pattern is the value for go test's -skip.
func (l largeTests) pattern(pkg string) string {
	var each []string
	for _, name := range l[pkg] {
		each = append(each, "^"+strings.ReplaceAll(regexp.QuoteMeta(name), "/", "$/^")+"$")
	}
	return strings.Join(each, "|")
}

func (l largeTests) count() (n int) {
	for _, names := range l {
		n += len(names)
	}
	return n
}

// checkRan fails on a name that a run of everything has not met. Only a run tells which subtests there are.
func (l largeTests) checkRan(results []*result) (err error) {
	for _, r := range results {
		for _, name := range l[r.pkg] {
			if !slices.ContainsFunc(r.tests, func(t *test) bool { return strings.HasPrefix(t.name+"/", name+"/") }) {
				err = errors.Join(err, gone(r.pkg, name))
			}
		}
	}
	return err
}
