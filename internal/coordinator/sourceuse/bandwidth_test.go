package sourceuse

import (
	"math"
	"slices"
	"testing"
)

func TestCapIsDividedByDemand(t *testing.T) {
	const unlimited = math.MaxFloat32
	for name, test := range map[string]struct{ demands, expected []float64 }{
		"all idle":     {[]float64{0, 0, 0, 0}, []float64{25, 25, 25, 25}},
		"one busy":     {[]float64{0, unlimited, 0, 0}, []float64{0.25, 99.25, 0.25, 0.25}},
		"small demand": {[]float64{unlimited, 6, unlimited, 0}, []float64{46.75, 6.25, 46.75, 0.25}},
		"below cap":    {[]float64{20, 0}, []float64{60, 40}},
	} {
		actual := divideCap(100, test.demands)
		if !slices.EqualFunc(test.expected, actual, func(a, b float64) bool { return math.Abs(a-b) < 1e-9 }) {
			t.Errorf("%s: expected %v, actual %v", name, test.expected, actual)
		}
	}
}
