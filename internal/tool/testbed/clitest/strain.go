package clitest

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/tidemark/tidemark/client"
	"github.com/tidemark/tidemark/internal/base/wire"
	"github.com/tidemark/tidemark/internal/role/node"
	"github.com/tidemark/tidemark/internal/tool/testbed/prereq"
)

// maxGatewayBytes is the most memory that a gateway may ever hold.
const maxGatewayBytes = 1536 << 20

var errorCode = regexp.MustCompile(`^{"error":{"code":"(\w+)"`)

// StrainGateway sends the first gateway what would exhaust its memory, all within
// the limits of a request. The table has an integer key, and a text column note.
func (c *Cluster) StrainGateway(table string) {
	c.t.Helper()
	const rowBytes, callers = 11 << 20, 100
	note := strings.Repeat("x", rowBytes)
	app, err := client.Dial(c.t.Context(), client.Config{Gateways: c.Gateways[:1]})
	if err != nil {
		c.t.Fatal(err)
	}
	defer app.Close()
	do := func(ops ...client.Op) string {
		_, err := app.Do(c.t.Context(), ops...)
		if failure, ok := errors.AsType[*client.Error](err); ok {
			return failure.Code
		}
		return ""
	}
	// A busy machine may keep a side from answering in time.
	expect := func(what string, want string, try func() string) {
		c.t.Helper()
		Eventually(c.t, what, func() bool {
			code := try()
			if code != want && code != wire.CodeUnavailable && code != wire.CodeUnknown && code != wire.CodeOverloaded {
				c.t.Fatalf("%s: got %q, want %q", what, code, want)
			}
			return code == want
		})
	}
	var gets []client.Op
	for id := range 6 {
		expect("a wide row", "", func() string { return do(client.Put(table, client.Values{"note": note}, id)) })
		gets = append(gets, client.Get(table, id))
	}
	get := fmt.Sprintf(`{"op":"get","table":%q,"key":[0]}`, table)
	expect("four wide rows", "", func() string { return do(gets[:4]...) })
	expect("six wide rows", wire.CodeTooLarge, func() string { return do(gets...) })
	expect("1,000 gets of a wide row", wire.CodeTooLarge, func() string { return c.post(strings.Repeat(get+",", wire.MaxOps-1) + get) })
	expect("1,000 updates of a wide row", wire.CodeTooLarge, func() string {
		return do(slices.Repeat([]client.Op{client.Update(table, client.Values{}, 0)}, wire.MaxOps)...)
	})

	put := fmt.Sprintf(`{"op":"put","table":%q,"key":[0],"values":{"note":%q}}`, table, note[:10<<20])
	for _, ops := range []string{put + "," + put + "," + put, get + "," + get} {
		codes := make([]string, callers)
		var all sync.WaitGroup
		for i := range codes {
			all.Go(func() { codes[i] = c.post(ops) })
		}
		all.Wait()
		slices.Sort(codes)
		if c.t.Logf("%d requests of %d bytes: %q", callers, len(ops), slices.Compact(codes)); strings.HasPrefix(codes[0], "!") {
			c.t.Errorf("a request got no answer: %s", codes[0])
		}
	}
	expect("a read afterwards", "", func() string { return do(gets[1]) })

	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.Role(node.Gateway)[0].PID))
	if err != nil {
		prereq.Missing(c.t, "the gateway's memory cannot be read: %v", err)
	}
	kilobytes, _ := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
	if c.t.Logf("the gateway has held %d MiB at most", kilobytes>>10); kilobytes<<10 > maxGatewayBytes {
		c.t.Error("that is too much")
	}
}

// post runs a transaction over HTTP. It returns its error's code, or "!" and why there was no answer.
func (c *Cluster) post(ops string) string {
	body := io.MultiReader(strings.NewReader(`{"ops":[`), strings.NewReader(ops), strings.NewReader("]}"))
	request, err := http.NewRequestWithContext(c.t.Context(), http.MethodPost, c.Gateways[0]+"/v1/txn", body)
	if err != nil {
		return "!" + err.Error()
	}
	request.ContentLength = int64(len(ops) + len(`{"ops":[]}`))
	response, err := Network(c.t).HTTPClient().Do(request)
	if err != nil {
		return "!" + err.Error()
	}
	defer response.Body.Close()
	start, _ := io.ReadAll(io.LimitReader(response.Body, 100))
	_, _ = io.Copy(io.Discard, response.Body) // A reader that is too slow is dropped.
	if match := errorCode.FindSubmatch(start); match != nil {
		return string(match[1])
	}
	return ""
}
