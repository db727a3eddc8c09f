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
set xrange [0:42]
set key top left
plot scaling using 1:($3 / 1000) with linespoints linewidth 2 pointtype 7 \
         linecolor "#0072b2" title "Median of three runs", \
     x * STATS_mean / 1000 dashtype 2 linecolor "#777777" title "Linear"

set title "Moves, a killed coordinator and a lost worker"
set xlabel "Seconds"
set xrange [0:600]
set yrange [0:60]
set ytics nomirror
set y2label "p99 of the median generator, ms" textcolor "#d55e00"
set y2range [0:*]
set y2tics
unset key
plot faults using 1:($2 / 1000) with lines linewidth 2 linecolor "#0072b2", \
     faults using 1:3 axes x1y2 with lines linewidth 2 linecolor "#d55e00"
unset multiplot
