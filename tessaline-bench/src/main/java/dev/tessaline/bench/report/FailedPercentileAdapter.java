package dev.tessaline.bench.report;

import com.google.gson.TypeAdapter;
import com.google.gson.stream.JsonReader;
import com.google.gson.stream.JsonToken;
import com.google.gson.stream.JsonWriter;
import dev.tessaline.bench.load.LatencySummary;
import java.io.IOException;

/** Represents {@link LatencySummary#FAILED} as the string "failed", since JSON has no infinity. */
final class FailedPercentileAdapter extends TypeAdapter<Double> {
    private static final String FAILED_TEXT = "failed";

    @Override
    public void write(JsonWriter writer, Double value) throws IOException {
        if (value.isInfinite()) {
            writer.value(FAILED_TEXT);
        } else {
            writer.value(value.doubleValue());
        }
    }

    @Override
    public Double read(JsonReader reader) throws IOException {
        if (reader.peek() != JsonToken.STRING) {
            return reader.nextDouble();
        }
        String text = reader.nextString();
        return text.equals(FAILED_TEXT) ? LatencySummary.FAILED : Double.parseDouble(text);
    }
}
