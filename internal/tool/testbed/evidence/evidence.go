// Package evidence keeps the whole logs of a failed test's processes, which would go with their temporary folders.
package evidence

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// RootVariable names the folder that has a folder for each failed test.
const RootVariable = "TIDEMARK_TEST_LOGS"

// Folder makes the folder for a test's logs, and names it in the test's output.
func Folder(t testing.TB) (string, error) {
	t.Helper()
	root := cmp.Or(os.Getenv(RootVariable), filepath.Join(os.TempDir(), "tidemark-failures"))
	name := url.PathEscape(strings.ReplaceAll(t.Name(), "/", "-"))
	folder := filepath.Join(root, fmt.Sprintf("%.200s-%d", name, os.Getpid()))
	if _, err := os.Stat(folder); err != nil {
		t.Logf("the whole logs are in %s", folder)
	}
	return folder, os.MkdirAll(folder, 0o700)
}

// Keep copies the files of dir that match the patterns when the test ends, if it has failed.
// Call it after registering the cleanup that removes dir, so that it runs before that.
func Keep(t testing.TB, what, dir string, patterns ...string) {
	t.Helper()
	t.Cleanup(func() {
		t.Helper()
		if !t.Failed() {
			return
		}
		if err := save(t, what, dir, patterns); err != nil {
			t.Errorf("keep the logs of %s: %v", what, err)
		}
	})
}

func save(t testing.TB, what, dir string, patterns []string) error {
	t.Helper()
	folder, err := Folder(t)
	if err != nil {
		return err
	}
	if folder, err = os.MkdirTemp(folder, what+"-"); err != nil {
		return err
	}
	for _, pattern := range patterns {
		names, globErr := fs.Glob(os.DirFS(dir), pattern)
		err = errors.Join(err, globErr)
		for _, name := range names {
			err = errors.Join(err, copyFile(filepath.Join(dir, name), filepath.Join(folder, strings.ReplaceAll(name, "/", "-"))))
		}
	}
	return err
}

func copyFile(from, to string) error {
	in, err := os.Open(from)
	if err != nil {
		return err
	}
	defer in.Close()
	out, err := os.Create(to)
	if err != nil {
		return err
	}
	_, err = io.Copy(out, in)
	return errors.Join(err, out.Close())
}
