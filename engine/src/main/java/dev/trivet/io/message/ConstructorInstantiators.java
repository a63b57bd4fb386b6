package dev.trivet.io.message;

import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.deser.ValueInstantiator;
import tools.jackson.databind.deser.ValueInstantiators;
import tools.jackson.databind.deser.std.StdValueInstantiator;
import tools.jackson.databind.introspect.AnnotatedConstructor;

/**
 * Creates records by core reflection. Jackson's own call adapts a method handle again for each
 * object, which is a quarter of a message's decoding time (journal/message-cost.md).
 */
final class ConstructorInstantiators extends ValueInstantiators.Base {
  @Override
  public ValueInstantiator modifyValueInstantiator(
      DeserializationConfig config,
      BeanDescription.Supplier description,
      ValueInstantiator instantiator) {
    return instantiator instanceof StdValueInstantiator standard
            && standard.getValueClass().isRecord()
            && standard.getWithArgsCreator() instanceof AnnotatedConstructor creator
            && creator.getAnnotated().trySetAccessible()
        ? new Instantiator(standard, creator.getAnnotated())
        : instantiator;
  }

  private static final class Instantiator extends StdValueInstantiator {
    private final Constructor<?> constructor;

    Instantiator(StdValueInstantiator standard, Constructor<?> constructor) {
      super(standard);
      this.constructor = constructor;
    }

    @Override
    public Object createFromObjectWith(DeserializationContext context, Object[] arguments) {
      try {
        return constructor.newInstance(arguments);
      } catch (InvocationTargetException e) {
        throw rewrapCtorProblem(context, e.getCause());
      } catch (ReflectiveOperationException | IllegalArgumentException e) {
        throw rewrapCtorProblem(context, e);
      }
    }
  }
}
