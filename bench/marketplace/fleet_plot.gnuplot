# Draws docs/fleet.svg from bench/results/fleet. Run it in the repository's root:
# gnuplot bench/marketplace/fleet_plot.gnuplot
scaling = "bench/results/fleet/scaling.txt"
faults = "bench/results/fleet/faults.txt"

set terminal svg size 900,330 font "sans-serif,13" background "white"
set output "docs/fleet.svg"
set multiplot layout 1,2
set grid
set ylabel "Thousand transactions/s"

stats scaling every ::0::0 using ($3 / $1) nooutput
set title "Peak, with 2 coordinators for 5 workers"
set xlabel "Workers"
set xrange [0:105]
set key top left
plot scaling using 1:($3 / 1000) with linespoints linewidth 2 pointtype 7 \
         linecolor "#0072b2" title "Measured", \
     x * STATS_mean / 1000 dashtype 2 linecolor "#777777" title "Linear"

set title "250,000 offered, through four events"
set xlabel "Seconds"
set xrange [0:140]
set yrange [0:340]
unset key
array event_names[4] = ["DDL", "Coordinator", "Worker", "Zone"]
array event_times[4] = [12, 27, 48, 93]
do for [index=1:4] {
    set label index event_names[index] at event_times[index], 325 - 25 * (index == 2) point pointtype 11 offset 0.3, 0
}
plot faults using 1:($2 / 1000) with lines linewidth 2 linecolor "#0072b2"
unset multiplot
