package cli

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"strings"

	"github.com/tidemark/tidemark/internal/core/spec"
)

// askAbout settles the tables that may be a tool's. Without answers, or once they end, it warns of each and leaves it unsure.
func (o Output) askAbout(ctx context.Context, likely []spec.ToolTable, answers io.Reader) (tools []spec.ToolTable, _ error) {
	var lines *bufio.Scanner
	if answers != nil {
		lines = bufio.NewScanner(answers)
	}
	for _, t := range likely {
		answer := ""
		for lines != nil && answer != "y" && answer != "yes" && answer != "n" && answer != "no" {
			fmt.Fprint(o.Err, printable(fmt.Sprintf("Is %s a deploy tool's record, which has to stay open on the source? [y/n] ", t.Entry)))
			scanned := make(chan bool, 1)
			go func() { scanned <- lines.Scan() }()
			select {
			case more := <-scanned:
				if answer = strings.ToLower(strings.TrimSpace(lines.Text())); !more {
					lines = nil
				}
			case <-ctx.Done():
				return nil, ctx.Err()
			}
		}
		switch {
		case lines == nil:
			fmt.Fprint(o.Err, printable(fmt.Sprintf("question: is %s a deploy tool's record? If so, uncomment it under exclude_tables, or deploys will fail after the cutover\n", t.Entry)))
			tools = append(tools, t)
		case answer[0] == 'y':
			tools = append(tools, spec.ToolTable{Entry: t.Entry, Tool: "a deploy tool"})
		}
	}
	return tools, nil
}
