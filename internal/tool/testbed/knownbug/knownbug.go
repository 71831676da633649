// Package knownbug marks a test as expected to fail, for a row of docs/known-issues.md or docs/limits.md.
//
// The test sets its scene as any other does, and fails as usual if it cannot. It forces the bug's trigger,
// judges the outcome as it would if the bug were gone, and passes the verdict to Expect.
package knownbug

import (
	"strings"
	"testing"
)

// Expect passes only if verdict is an error that mentions symptom. A nil verdict says that the system did right.
func Expect(t testing.TB, bug, symptom string, verdict error) {
	t.Helper()
	switch {
	case verdict == nil:
		t.Errorf("the known bug %q is gone: make this an ordinary test, and delete its row in the docs", bug)
	case symptom == "" || !strings.Contains(verdict.Error(), symptom):
		t.Errorf("the known bug %q should fail with %q, and failed with: %v", bug, symptom, verdict)
	default:
		t.Logf("EXPECTED FAILURE, %s: %v", bug, verdict)
	}
}
