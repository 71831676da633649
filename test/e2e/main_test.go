// Package e2e tests whole clusters through the binary's commands.
package e2e

import (
	"github.com/tidemark/tidemark/internal/base/amp"
	"testing"

	"github.com/tidemark/tidemark/internal/tool/testbed/clitest"
)

func TestMain(m *testing.M) { clitest.Main(m) }

func must[T any](value T, err error) func(testing.TB) T {
	return func(tb testing.TB) T {
		tb.Helper()
		if err != nil {
			tb.Fatal(err)
		}
		return value
	}
}

func check(t testing.TB, errs ...error) {
	amp.Dawdle(t, 0.2)
	t.Helper()
	for _, err := range errs {
		if err != nil {
			t.Fatal(err)
		}
	}
}
