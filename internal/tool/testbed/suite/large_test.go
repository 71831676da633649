package main

import (
	"strings"
	"testing"
	"testing/fstest"
)

func moduleListing(lines string) fstest.MapFS {
	return fstest.MapFS{
		largeFile:        {Data: []byte("# A comment.\n\n" + lines)},
		"rigs/a_test.go": {Data: []byte("package rigs\n\nfunc TestCopy(t *testing.T) {}\n\nfunc TestUpgrade(t *testing.T) {}\n")},
	}
}

func TestListLeavesOutExactlyTheTestsThatItNames(t *testing.T) {
	large, err := readLarge(moduleListing("rigs TestCopy\nrigs TestUpgrade/v0.2.0\n"))
	if err != nil {
		t.Fatal(err)
	}
	if got, want := large.pattern("rigs"), `^TestCopy$|^TestUpgrade$/^v0\.2\.0$`; got != want || large.pattern("other") != "" || large.count() != 2 {
		t.Errorf("it skips %q and %q, and counts %d; want %q, nothing and 2", got, large.pattern("other"), large.count(), want)
	}
}

func TestListThatNamesNoTestFails(t *testing.T) {
	for line, want := range map[string]string{
		"rigs TestCop":   "lists TestCop, which rigs does not have",
		"moved TestCopy": "lists TestCopy, which moved does not have",
		"TestCopy":       "is not a package and a test",
	} {
		if _, err := readLarge(moduleListing(line)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", line, err, want)
		}
	}
	ran := []*result{{job: job{pkg: "rigs"}, tests: []*test{{name: "TestUpgrade"}, {name: "TestUpgrade/v0.2.0/sharded"}}}}
	for name, there := range map[string]bool{"TestUpgrade/v0.2.0": true, "TestUpgrade/v0.2": false} {
		if err := (largeTests{"rigs": {name}}).checkRan(ran); (err == nil) != there {
			t.Errorf("%s: %v", name, err)
		}
	}
}
