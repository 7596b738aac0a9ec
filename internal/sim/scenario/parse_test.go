package scenario

import (
	"encoding/json"
	"reflect"
	"strings"
	"testing"

	"ledgersync/internal/stellar/chain"
)

const completeFile = `{"name":"all","chain":{"seed":2,"ledgers":1000,"accounts":30,"zipf":1.1,"failed_tx_fraction":0.16,"load":[[0.1,2],[0.5,10],[0.5,20],[0.9,0]]},
"live":{"close_interval_ms":500},"cluster":{"coordinators":3,"workers":6},
"mirrors":[{"fork_from":0,"faults":{"truncated":0.01,"stall":1},"outages":[{"start_ms":0,"duration_ms":5}],"missing_shard":[0,2]}],
"no_good_copy":[{"category":"ledger","at":1}],
"process_faults":[{"at_progress":0.2,"action":"kill","role":"worker","duration_ms":null}],"queries":{"per_second":100,"zipf":1.2}}`

func TestParseAppliesDefaults(t *testing.T) {
	actual, err := Parse([]byte("\ufeff" + strings.ReplaceAll(completeFile, "\n", "\r\n") + "\r\n"))
	if err != nil {
		t.Fatal(err)
	}
	if actual.Cluster.Stores != 1 || actual.ProcessFaults[0].Count != 1 || actual.Expected.Outcome != OutcomeHalted || actual.Mirrors[0].ForkFrom == nil {
		t.Errorf("unexpected defaults: %+v", actual)
	}
	for sequence, expected := range map[chain.Sequence]float64{1: 2, 300: 6, 500: 20, 900: 0, 5000: 0} {
		if load := actual.Chain.GetMeanLoad(sequence); load < expected-1e-9 || load > expected+1e-9 {
			t.Errorf("load of ledger %d: expected %v, actual %v", sequence, expected, load)
		}
	}
	if checkpoint := actual.Chain.GetCheckpointAt(1); checkpoint != 959 {
		t.Errorf("checkpoint at 1: expected 959, actual %d", checkpoint)
	}
}

func TestParseNamesKeyAndValue(t *testing.T) {
	const prefix = `{"chain":{"ledgers":100},`
	for input, expected := range map[string]string{
		``:                                      "unexpected end of file",
		`{}`:                                    "chain.ledgers is 0 or missing",
		`[]`:                                    "the file is the JSON array, expected an object",
		"{\n\"chain\":,}":                       "line 2",
		`{"chain":{"ledgers":100}} x`:           `unexpected text "x"`,
		`{"chain":{"ledgers":-5}}`:              "chain.ledgers is the JSON number -5",
		`{"chain":{"ledgers":4000000000}}`:      "chain.ledgers=4000000000 is out of range, expected 63 to 100000000",
		`{"chain":{"ledger":100}}`:              `unknown key "ledger"`,
		`{"chain":{"ledgers":99,"load":[[1]]}}`: `chain.load has the point "[1]"`,
		`{"chain":{"ledgers":99,"mix":"Public"}}`:                                    `chain.mix="Public" is unknown`,
		`{"chain":{"ledgers":99,"upgrades":[[0]]}}`:                                  `chain.upgrades has the point "[0]"`,
		`{"chain":{"ledgers":99,"upgrades":[[0,31]]}}`:                               "chain.upgrades[0][1]=31 is out of range",
		`{"chain":{"ledgers":99,"upgrades":[[0,1.5]]}}`:                              "expected a whole protocol number",
		`{"chain":{"ledgers":99,"upgrades":[[0,9],[0.5,8]]}}`:                        "expected ascending fractions and protocols",
		`{"chain":{"ledgers":99,"load":[[1,1],[0,1]]}}`:                              "chain.load[1][0]=0 is below",
		prefix + `"mirrors":[{},{"faults":{"slow":0.1}}]}`:                           `key of mirrors[1].faults="slow"`,
		prefix + `"mirrors":[{"faults":{"empty":0.7,"missing":0.7}}]}`:               "sum to 1.4",
		prefix + `"process_faults":[{"action":"kill","role":"store","count":2}]}`:    "process_faults[0].count=2",
		prefix + `"process_faults":[{"action":"kill","role":"store","duration":2}]}`: `unknown key "duration"`,
		prefix + `"live":{}}`:               "live.close_interval_ms=0",
		strings.Repeat(" ", MaxFileBytes+1): "exceeds the limit",
	} {
		if _, err := Parse([]byte(input)); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Parse(%.80q): expected an error with %q, actual %v", input, expected, err)
		}
	}
}

func FuzzParse(f *testing.F) {
	f.Add([]byte(completeFile))
	f.Add([]byte(`{"chain":{"ledgers":63}}`))
	f.Fuzz(func(t *testing.T, data []byte) {
		expected, err := Parse(data)
		if err != nil {
			return
		}
		encoded, err := json.Marshal(expected)
		if err != nil {
			t.Fatal(err)
		}
		actual, err := Parse(encoded)
		if err != nil || !reflect.DeepEqual(actual.Chain, expected.Chain) || actual.Cluster != expected.Cluster {
			t.Fatalf("round trip of %s: expected %+v, actual %+v, error %v", encoded, expected, actual, err)
		}
	})
}
