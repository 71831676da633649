package spec_test

import (
	"encoding/json"
	"fmt"
	"net/url"
	"reflect"
	"strings"
	"testing"

	"github.com/tidemark/tidemark/internal/core/mapping"
	"github.com/tidemark/tidemark/internal/core/record"
	"github.com/tidemark/tidemark/internal/core/spec"
)

const password = `s3cret: "p@ss/#?%41+${X}` + "\n"

func env(name string) (string, bool) {
	value, set := map[string]string{
		"PW": password, "SOURCE_PASSWORD": password, "URL": "mongodb://u:a%40b@h/d", "HOST": "h:5432", "EMPTY": "", "LIST": "a, b]",
	}[name]
	return value, set
}

const minimal = "name: k\nsource: {url: 'rowstore://a'}\ntarget: {url: 'docstore://b'}\n"

const full = `name: kestrel
source: {url: "postgres://tidemark:${PW}@${HOST}/ledger?sslpassword=${PW}", app_users: &users [payments]}
target:
  url: ${URL}
  app_users: *users
tables: [accounts, 007, no, "${LIST}", "$${x}"]
max_rate: 200MB/s
max_retained_log: 1.5 GiB
max_mismatches: 5000
mapping:
  accounts:
    collection: wallets
    shard_key: [id]
    every_version: true
    columns:
      balance: {field: money.balance, as: string}
`

func TestEveryFieldIsReadHoweverTheFileWasSaved(t *testing.T) {
	escaped := strings.ReplaceAll(url.QueryEscape(password), "+", "%20")
	want := &spec.File{
		Name:   "kestrel",
		Source: spec.Endpoint{URL: "postgres://tidemark:" + escaped + "@h:5432/ledger?sslpassword=" + escaped, AppUsers: []string{"payments"}},
		Target: spec.Endpoint{URL: "mongodb://u:a%40b@h/d", AppUsers: []string{"payments"}},
		Tables: []string{"accounts", "007", "no", "a, b]", "${x}"},
		Mapping: mapping.Rules{"accounts": {
			Collection: "wallets", ShardKey: []string{"id"}, EveryVersion: true,
			Columns: map[string]mapping.ColumnRule{"balance": {Field: "money.balance", As: "string"}},
		}},
		MaxBytesPerSecond: 200e6, MaxRetainedLogBytes: 3 << 29, MaxMismatches: 5000,
	}
	for _, text := range []string{full, "\ufeff" + full, strings.ReplaceAll(full, "\n", "\r\n"), "---\n" + full + "---\n"} {
		got, err := spec.Parse([]byte(text), env)
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("got %+v, %v", got, err)
		}
	}
	var sent spec.File
	if data, _ := json.Marshal(want); json.Unmarshal(data, &sent) != nil || !reflect.DeepEqual(&sent, want) {
		t.Errorf("through JSON it becomes %+v", sent)
	}
	if u, err := url.Parse(want.Source.URL); err != nil || u.Query().Get("sslpassword") != password {
		t.Errorf("the URL parses as %v, %v", u, err)
	}
}

func TestFaultsNameTheirLinesAndNoPassword(t *testing.T) {
	for text, want := range map[string][]string{
		"":                               {"line 1: the file is empty"},
		"- a":                            {"line 1: the file must hold fields"},
		"source:\n\u00a0 url: a":         {"line 2: the line has a no-break space"},
		"name:\u00a0k\nsource: a":        {"line 1: the line has a no-break space"},
		"```yaml\n" + minimal:            {"line 1: the line is a Markdown"},
		"name: k":                        {"line 1: the file needs the field source", "line 1: the file needs the field target"},
		minimal + "tables: []":           {"line 4: tables is empty"},
		minimal + "tables:\n# - a":       {"line 4: tables is empty"},
		minimal + "tables: a":            {"line 4: tables must be a list"},
		minimal + "tables:\n- a\n- a":    {"line 6: item 2 of tables repeats item 1"},
		minimal + "tables:\n\t- a":       {"line 5: the line is indented with a tab"},
		minimal + "tables: [${A}]":       {"line 4: within { } or [ ], a value with ${NAME} needs quotes"},
		minimal + "tables: [caf\xe9]":    {"line 4: the text is not UTF-8"},
		minimal + "tables: 'a":           {"line 4: invalid YAML"},
		minimal + "tables: *s3cret":      {"line 4: a value starts with *"},
		minimal + "tables: ['${EMPTY}']": {"line 4: item 1 of tables is empty"},
		minimal + "---\nname: j":         {"line 4: a second YAML document"},
		minimal + "name: j\ntabels: [a]\nmax_rate: 5Mb\nmax_mismatches: maybe\nmapping: {a: {columns: {b: {feld: c}}}}": {
			`line 4: the field "name" of the file repeats line 1`, `line 5: unknown field "tabels"`, "line 6: max_rate: a small b",
			"line 7: max_mismatches must be", `line 8: unknown field "feld" in mapping.a.columns.b, which takes as, exclude, field`,
		},
		"name: ${UNSET}\nsource: {url: 'u:s3cret@h'}\ntarget: {url: 'x://u:${s3cret@h'}": {
			"line 1: name needs the environment variable UNSET", "line 2: source.url must be", "line 3: target.url has a ${",
		},
		"name: k\nsource: {url: x://h, max_unspooled: 5s}\ntarget: {url: x://h, max_unspooled: 5}": {
			"line 2: only the target takes max_unspooled", "line 3: target.max_unspooled is a time of at least 5s",
		},
		"name: k\nsource: {url: x://h, fence: gateway}\ntarget: {url: x://h, fence: none}": {
			"line 2: only the target's fence", "line 3: target.fence must be roles or gateway",
		},
		"name: k\nsource: {url: x://h, app_users: [a], readers: [b, a]}\ntarget: {url: x://h, readers: [a]}": {
			"line 2: source.readers names one of app_users",
		},
		"name: k\nsource: {url: x://h}\ntarget: {url: docstore://h, readers: [a]}\ntables: [a, b_log]\nexclude_tables: [\"*_log\"]": {
			"line 3: target.readers cannot be obeyed", "line 5: exclude_tables leaves out the table that item 2 of tables names",
		},
		"name: k\nsource: {url: x://u:a,s3cret,b@h}\ntarget: x://u:s3cret@h": {
			"line 2: unknown field at column", "line 2: unknown field at column", "line 3: target must hold fields",
		},
	} {
		_, err := spec.Parse([]byte(text), env)
		lines := strings.Split(fmt.Sprint(err), "\n")
		for i, line := range lines {
			if len(lines) != len(want) || !strings.HasPrefix(line, want[i]) || strings.Contains(line, "s3cret") {
				t.Errorf("%q gives\n%v\nwant %q", text, err, want)
				break
			}
		}
	}
}

func TestRedact(t *testing.T) {
	for url, want := range map[string]string{
		"postgres://u:secret@h:5432/d?sslmode=require": "postgres://u:xxxxx@h:5432/d?sslmode=require",
		"mongodb://u:p@s/s?#:@a:1,b:2/d":               "mongodb://u:xxxxx@a:1,b:2/d",
		"postgres://u@h:5432/d?password=a b&x=1":       "postgres://u@h:5432/d?password=xxxxx&x=1",
		"postgres://h:5432/d?password=a@b":             "postgres://h:xxxxx",
		"mongodb://h/?tlsCertificateKeyFilePassword=a": "mongodb://h/?tlsCertificateKeyFilePassword=xxxxx",
		"host=h password='a&b' user=u":                 "host=h password=xxxxx user=u",
		"u:secret@h":                                   "u:xxxxx@h",
		"rowstore://127.0.0.1:7000,127.0.0.1:7001":     "rowstore://127.0.0.1:7000,127.0.0.1:7001",
	} {
		if got := spec.Redact(url); got != want {
			t.Errorf("%s becomes %s, want %s", url, got, want)
		}
	}
}

func TestParseSize(t *testing.T) {
	for text, want := range map[string]int64{
		"0": 0, "4096": 4096, "12B": 12, "1kB": 1000, "200mb": 200e6, "0.5 KiB": 512, "2TB": 2e12, "010MB": 10e6,
		"": -1, "-1": -1, "200M": -1, "1,000": -1, "10Gb": -1, "0.1": -1, "9999999TiB": -1,
	} {
		if got, err := spec.ParseSize(text); (err != nil) != (want < 0) || err == nil && got != want {
			t.Errorf("%q is %d, %v; want %d", text, got, err, want)
		}
	}
}

func TestStarterParsesAndShowsTheDefaultMapping(t *testing.T) {
	var tables []*record.Table
	for _, name := range []string{"accounts", "null", "a: [b] #c\n${d}"} {
		tables = append(tables, &record.Table{Name: name, Key: []int{0}, Columns: []record.Column{
			{Name: name, Type: record.Int64}, {Name: "created_at", Type: record.Timestamp, Native: "odd\ntype"}, {Name: "$a.b", Type: record.Text},
		}})
	}
	text := string(spec.Starter(spec.File{
		Name: "k", Source: spec.Endpoint{URL: "postgres://u:s3cret@h/d", AppUsers: []string{"a, b"}}, Target: spec.Endpoint{URL: "mongodb://u:${SOURCE_PASSWORD}@t/d"},
	}, tables, nil, []record.Takeover{{Name: tables[2].Name, Kind: record.CheckTakeover, Table: tables[2].Name}}))
	head, rest, _ := strings.Cut(text, "# tables:")
	listed, _, _ := strings.Cut(rest, "\n\n")
	_, rules, _ := strings.Cut(rest, "# mapping:")
	for uncommented, text := range []string{text, head + strings.ReplaceAll("tables:"+listed+"\nmapping:"+rules, "\n# ", "\n")} {
		file, err := spec.Parse([]byte(text), env)
		if err != nil || strings.Contains(text, "s3cret") || strings.Contains(text, "TARGET_PASSWORD") || file.Source.AppUsers[0] != "a, b" || file.AcceptLost[0] != tables[2].Name ||
			uncommented == 1 && file.Tables[2] != tables[2].Name {
			t.Fatalf("%s\ngives %+v, %v", text, file, err)
		}
		got, problems := mapping.Apply(tables, file.Mapping)
		want, _ := mapping.Apply(tables, nil)
		if len(problems) > 0 || !reflect.DeepEqual(got[2].Columns, want[2].Columns) || got[2].Collection != want[2].Collection || got[2].ShardKey != nil {
			t.Errorf("%s\nmaps to %+v, %+v", text, got[2], problems)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(full))
	f.Add([]byte(minimal + "mapping: &a {t: *a}"))
	f.Fuzz(func(t *testing.T, data []byte) {
		file, err := spec.Parse(data, env)
		if err == nil && (file.Name == "" || file.Source.URL == "" || file.Target.URL == "") {
			t.Fatalf("accepted %+v", file)
		}
		if err != nil && (!strings.HasPrefix(err.Error(), "line ") || strings.Contains(err.Error(), password)) {
			t.Fatalf("the error is %v", err)
		}
	})
}
