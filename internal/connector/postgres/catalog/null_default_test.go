package catalog

import "testing"

func TestOnlyAPlainNullIsNoDefault(t *testing.T) {
	for printed, want := range map[string]bool{
		"": false, "NULL": false, "NULL::character varying": false, "NULL::numeric(10,2)": false, `(NULL::integer)::public."Odd Name"[]`: false,
		"(NULLIF(current_setting('app.tenant'::text, true), ''::text))::uuid": true, "NULLIF(1, 2)": true,
		"(NULL::integer IS NULL)": true, "(NULL::integer[] || 1)": true, "'NULL'::text": true,
	} {
		if got := (Column{Default: printed}).HasDefault(); got != want {
			t.Errorf("%q is a default: %t", printed, got)
		}
	}
}
