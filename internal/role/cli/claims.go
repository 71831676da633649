package cli

import (
	"fmt"
	"io"

	"github.com/tidemark/tidemark/internal/base/human"
	"github.com/tidemark/tidemark/internal/core/side"
)

const duplicatesAdvice = "Where two rows hold one value, change or delete one of them first."

func wrongClaims(tables []side.Claims) (count int64) {
	for _, c := range tables {
		if count += int64(len(c.Wrong)); c.MoreWrong {
			count++
		}
	}
	return count
}

// listClaims prints each wrong claim, and returns what a verdict says of them.
func listClaims(out io.Writer, tables []side.Claims) string {
	for _, c := range tables {
		for _, wrong := range c.Wrong {
			fmt.Fprintln(out, printable(fmt.Sprintf("%-9s  %s  %s  %s", "claim", c.Table, wrong.Key, wrong.Text())))
		}
	}
	if count := wrongClaims(tables); count > 0 {
		return fmt.Sprintf("\nAt least %s. Mend them with: tidemark repair\n%s", human.Plural(count, "wrong claim"), duplicatesAdvice)
	}
	return ""
}

func claimsText(c side.Claims) string {
	switch {
	case !c.Filled:
		return fmt.Sprintf("%s: being filled in, %s so far", c.Table, human.Plural(c.PassRows, "row"))
	case len(c.Wrong) > 0:
		return fmt.Sprintf("%s: at least %s", c.Table, human.Plural(len(c.Wrong), "wrong claim"))
	case c.Checked.IsZero():
		return fmt.Sprintf("%s: filled in, and %s checked", c.Table, human.Plural(c.PassRows, "row"))
	}
	return c.Table + ": filled in and checked"
}
