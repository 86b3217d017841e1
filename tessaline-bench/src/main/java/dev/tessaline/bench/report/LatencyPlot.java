package dev.tessaline.bench.report;

import dev.tessaline.bench.load.LatencySummary;
import dev.tessaline.bench.load.LoadReport;
import dev.tessaline.bench.load.PhaseResult;
import dev.tessaline.bench.load.TimelinePoint;
import java.awt.BasicStroke;
import java.awt.Color;
import java.awt.Font;
import java.io.IOException;
import java.nio.file.Path;
import java.text.DecimalFormat;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jfree.chart.ChartUtils;
import org.jfree.chart.JFreeChart;
import org.jfree.chart.axis.LogAxis;
import org.jfree.chart.axis.NumberAxis;
import org.jfree.chart.axis.NumberTickUnit;
import org.jfree.chart.plot.IntervalMarker;
import org.jfree.chart.plot.ValueMarker;
import org.jfree.chart.plot.XYPlot;
import org.jfree.chart.renderer.xy.XYLineAndShapeRenderer;
import org.jfree.chart.ui.Layer;
import org.jfree.chart.ui.LengthAdjustmentType;
import org.jfree.chart.ui.RectangleAnchor;
import org.jfree.chart.ui.RectangleInsets;
import org.jfree.chart.ui.TextAnchor;
import org.jfree.data.xy.XYSeries;
import org.jfree.data.xy.XYSeriesCollection;

/** Draws latency percentiles over time, with the start of each phase marked. Preload and read-back are left out. */
final class LatencyPlot {
    private static final int WIDTH_PIXELS = 1200;
    private static final int HEIGHT_PIXELS = 480;
    private static final int LABEL_ROW_COUNT = 4;
    private static final int LABEL_ROW_PIXELS = 14;

    /** The start of a phase. */
    record Marker(String name, double startSeconds) {}

    private LatencyPlot() {}

    static void writePng(LoadReport report, Path path) throws IOException {
        List<PhaseResult> phases = report.getWorkloadPhases();
        List<TimelinePoint> points = report.timeline().stream()
                .filter(point -> point.latency().count() > 0)
                .dropWhile(point -> point.seconds() < phases.getFirst().startSeconds())
                .skip(1)
                .takeWhile(point -> point.seconds()
                        < phases.getLast().startSeconds() + phases.getLast().durationSeconds())
                .toList();
        writePng(
                points,
                phases.stream()
                        .map(phase -> new Marker(phase.name(), phase.startSeconds()))
                        .toList(),
                path);
    }

    static void writePng(List<TimelinePoint> points, List<Marker> markers, Path path) throws IOException {
        XYSeriesCollection series = new XYSeriesCollection();
        series.addSeries(createSeries("p99.9", points, LatencySummary::p999Millis));
        series.addSeries(createSeries("p99", points, LatencySummary::p99Millis));
        series.addSeries(createSeries("p50", points, LatencySummary::p50Millis));

        NumberAxis timeAxis = new NumberAxis("time (s); requests failed in the shaded intervals");
        timeAxis.setAutoRangeIncludesZero(false);
        XYPlot plot = new XYPlot(series, timeAxis, createLatencyAxis(), new XYLineAndShapeRenderer(true, false));
        for (int index = 0; index < markers.size(); index++) {
            plot.addDomainMarker(createMarker(markers.get(index), index % LABEL_ROW_COUNT));
        }
        for (int index = 0; index < points.size(); index++) {
            if (points.get(index).failureCount() > 0) {
                double startSeconds = index == 0 ? 0 : points.get(index - 1).seconds();
                plot.addDomainMarker(
                        new IntervalMarker(startSeconds, points.get(index).seconds(), Color.PINK), Layer.BACKGROUND);
            }
        }
        JFreeChart chart = new JFreeChart(plot);
        chart.setBackgroundPaint(Color.WHITE);
        ChartUtils.saveChartAsPNG(path.toFile(), chart, WIDTH_PIXELS, HEIGHT_PIXELS);
    }

    private static LogAxis createLatencyAxis() {
        LogAxis axis = new LogAxis("latency (ms)");
        axis.setTickUnit(new NumberTickUnit(1));
        axis.setNumberFormatOverride(new DecimalFormat("#,##0.#"));
        axis.setUpperMargin(0.25);
        return axis;
    }

    private static XYSeries createSeries(
            String name, List<TimelinePoint> points, ToDoubleFunction<LatencySummary> percentile) {
        XYSeries series = new XYSeries(name);
        for (TimelinePoint point : points) {
            double millis = percentile.applyAsDouble(point.latency());
            // NaN leaves a gap in the line.
            series.add(point.seconds(), Double.isInfinite(millis) ? Double.NaN : millis);
        }
        return series;
    }

    private static ValueMarker createMarker(Marker phase, int labelRow) {
        ValueMarker marker = new ValueMarker(phase.startSeconds(), Color.GRAY, new BasicStroke(1));
        marker.setLabel(phase.name());
        marker.setLabelFont(new Font(Font.SANS_SERIF, Font.PLAIN, 11));
        marker.setLabelBackgroundColor(Color.WHITE);
        marker.setLabelAnchor(RectangleAnchor.TOP_LEFT);
        marker.setLabelTextAnchor(TextAnchor.TOP_LEFT);
        marker.setLabelOffsetType(LengthAdjustmentType.CONTRACT);
        marker.setLabelOffset(new RectangleInsets(3 + labelRow * LABEL_ROW_PIXELS, 3, 3, 3));
        return marker;
    }
}
